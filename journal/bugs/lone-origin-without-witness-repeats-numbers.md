# A lone origin that has lost its disk, and that no edge reaches, can repeat sequence numbers or a key.

Status: open. Area: Origin.

**Found by** a code review: K1, the remainder of [an earlier bug](lone-origin-repeats-an-epoch.md). The numbers also need a clock that returns to the second of an earlier start.

**Proof that no rule can prevent it.** Take the cluster's first start, with no edge running yet, and a later start with an empty disk, the same clock and no edge's answer. The origin has the same
configuration, disk, time and messages in both. It must publish in the first, so it publishes in the second, with an epoch and a key id from the same distribution. Randomness makes a repetition rare, but
epochs must rise, and the 32 bits of an epoch already hold the seconds.

**Waiting for a witness does not close it.** An origin that waited for one edge would publish nothing while none runs, and that edge can be new too. Waiting for all edges needs a list that the origin lacks, and stops
the stream for one dead site. An edge that answers later already ends a repeated epoch. Three origins do not have the problem.

**Test.** `LostEvidenceTest.OpenBugLoneOriginWithoutDiskClockOrEdgeTakesANewEpoch`.
