# Without an audit, a player can skip a chunk that has exactly 20 intact stripes among corrupt ones.

Status: open. Area: Delivery.

**Found by** a code review, as the remainder of [stripe-search-misses-intact-subset](stripe-search-misses-intact-subset.md). One skip
remains in 24 seeds of `unmeasured-overload`. We have not traced it.

**Cause.** Any 20 stripes decode to some chunk. If the others are random data, only the signature tells the intact 20 from any other
20. Errors that are linearly dependent, such as those of colluding nodes, also defeat the syndromes.

**Attempt.** Locating errors by syndromes fixed the other cases. For this one, 10 random stripes among 30 would need up to 30 million
signature checks. A fix needs a signed hash of each stripe, and thus another wire format.

**Test.** `DeliveredStripesTest.OpenBugRandomStripesOfManyNodesAreLocatedBeside20IntactOnes`, an expected failure.
