# A failover 5 s after a packager's restart stored the previous run again, and `fetch` joined bytes of both runs.

Status: fixed. Area: CMAF.

**Found by** a run of ten minutes of `test_cmaf_faults.py`, once in five such runs. The restart had itself caused a takeover.

**Cause.** The new leader compared the chain with its input from before the restart, found none of it published, and replayed 30 s. It does
that if the chain has no `reset`. Why the chain lacked it was not traced, because the log had expired. The first chunk of the takeover's
term may have expired or been missing.

**Fix.** The leader takes its own last reset as published if the chain has bytes that followed it, and got them after it.

**Tests.** `CmafFailoverTest.PreviousRunIsNotReplayedIfTheChainLacksTheReset`. Its first version read only the published chunks, and passed
without the fix: the replay is late input.
