# An edge of a new cluster that first starts over 60 s after another is reported to lack records.

Status: open. Area: Operations.

**Found by** a tester. `report` and `sessions` exit with 1 for periods that begin before that start, although nothing is missing.

**Cause.** A new edge cannot be told from one that has lost its disk together with the records of the only viewers.

**Options.** A longer limit would hide such a loss. The other edges would have to store when each site first answered, which was not built. There is no test.
