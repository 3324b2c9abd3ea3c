# The export can name a removed site as uncopied although nothing is missing.

Status: open. Area: Fleet.

**Found by** seed 5 of `tests/e2e/credit_faults.py`, after the [record of complete copies](drain-succeeds-without-copy.md) was added. Site 2 was removed, and its next site later moved to another machine.
The export then exits with 1 for the periods up to the removal, and `--allow-partial` writes the figures.

**Cause.** By reading, the record stays on the holder's disk, and an older disk without it looks like a holder that was down. A holder that restarts between the site's stop and its removal has that effect too, for those days only.

**Options.** The record could travel with the copies. That was not built, and there is no test.
