# For a source without parts, the rate that `status` said it needs grew with the declared rate.

Status: fixed. Area: CMAF.

**Found by** a tester of the manual: 6,805 kbps for a source of 2,350, if 8,000 were declared.

**Cause.** The meter saw the pacer's output, which has the declared rate.

**Fix.** For a CMAF track, the needed rate comes from each segment's bytes, spread over its duration.

**Tests.** `InputMonitorTest.CmafSegmentsNeedTheirOwnRateWhateverIsDeclared`.
