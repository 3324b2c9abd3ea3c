# A cancelled or moved SCTE-35 break stayed in the HLS playlist.

Status: fixed. Area: Page and packager.

**Cause.** A cancellation was parsed as an unrelated command, and events were compared by their whole section.

**Attempt.** `DateRanges` ends a pending break with `DURATION=0` when a later message names its event. Publishing a range only
shortly before its start was rejected, because ad servers need the early notice.

**Test.** `CueCancellationTest`.

**Still open.** Those unit tests pass, but `fogrelay play` on real processes still lists the cancelled break. The cause is not traced.
