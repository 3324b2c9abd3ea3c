# An edge of a new cluster that first started over 60 s after another was reported to lack records.

Status: fixed. Area: Operations.

**Found by** a tester. `report` and `sessions` exited with 1 for periods that began before that start, although nothing was missing.

**Cause.** A new edge could not be told from one that has lost its disk together with the records of the only viewers. A longer limit would hide such a loss.

**Fix.** The origins already record when each edge's first disk began, [for the export](lost-disk-is-not-exported.md). Their status now has those times, and since when they record them. A site has no gap before its first start if all origins answer, and
have recorded since before the period's first viewer.

**Limit.** An origin asks four servers a second. A disk that is lost before its first turn goes unnoticed, as in the export.

**Test.** `RecordGapsTest.ALateFirstStartIsNoGapIfEveryOriginHasWitnessedIt`.
