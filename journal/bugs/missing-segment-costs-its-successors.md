# One missing segment lost the next two or three, or stopped a lagging stream for good.

Status: fixed. Area: CMAF.

**Found by** two testers, with an interrupted upload, a 404 and a 503. The later uploads had got status 200.

**Cause.** A representation had one download, which was repeated until a jump to the live edge. That jump probed only the clock's latest
segment, which a lagging packager never has.

**Fix.** Each segment has a download of its own. A missing one is left to the CDN once a later one exists, and is still requested for 10 s,
or for 60 s if it is an upload. A segment with missing parts is carried whole.

**Tests.** `SourceEvidenceTest.MissingSegmentCostsOnlyItself`, `SegmentThatFailsForSecondsArrivesAfterItsSuccessor`,
`PausedPackagerIsFollowedAgain` and `HlsPartTest.SegmentWithMissingPartsIsCarriedWhole`.
