# After a constant `publishTime` steps back, gateways answer 404 for the MPD

Status: fixed. Area: CMAF.

**Found by** A tester replaced a `$Number$` packager with a redundant one that had started earlier. The origin logged nothing. Release 0.4.0 did not have this bug.

**Cause.** An older manifest counts as a restart only once it advances, and an MPD without a timeline need never change. The origin ignored it, and the published version expired.

**Fix.** An older MPD of the same run without a timeline extends the life of the published one.

**Tests.** `MpdStaysValidAfterItsConstantPublishTimeStepsBack`.
