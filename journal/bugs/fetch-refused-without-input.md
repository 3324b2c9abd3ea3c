# Without input, `fetch` stays refused after an origin is replaced while the third is down.

Status: open. Area: Origin.

**Found by** a model tester (`fetch_refused_without_input.py`): exit code 1 after 100 s, although the survivor had every
chunk. A regression of [fetch-succeeds-with-missing-chunks](fetch-succeeds-with-missing-chunks.md).

**Cause.** `has_unverified_log` is cleared when the third origin answers, or when the unverified epoch's chunks expire.
Expiry follows stream time, which does not advance without input.

**Fix.** None. A timeout would be wrong: without input the last minute stays in the unverified epoch, and the third origin
may be the only holder of its last published chunks. A fix needs proof that the survivor missed no publication, such as
its uninterrupted leadership since before the disk was lost. That would cover only a surviving leader, and was not
attempted. `--allow-incomplete` reads the log.

**Test.** `OpenOriginBugTest.CopySucceedsWithoutInputAfterAReplacementWhileTheThirdOriginIsDown`, expected to fail.
