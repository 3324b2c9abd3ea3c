# The simulator's final durability audit omitted origins that a CPU limit had suspended.

Status: fixed. Area: Tests.

**Found by** the simulator: schedule 14000690 reported `chunk_lost` for chunk 559, published about 40 ms before the audit.

**Cause.** The final audit is 20 ms before the end of the run. A `cpu_limit` postponed it to each origin's next time slice, which
for the leader and one standby was after the end. Both had the chunk on disk. Only the other standby was read, which did not have it
yet. If no origin had a time slice left, there was no audit at all.

**No chunk was lost, and `fetch` does not omit it.** That standby named chunk 559 as the chain's end, so a reader waits for it. A reader
also ignores a chain end that is older than its own start. Commit 1089cc0c was suspected, but it did not change the audit.

**Fix.** The audit reads each running origin at the planned time, whatever its time slice. The checker's rule and the roles are unchanged.
These runs of 40 seeds, with three limited origins, reported `chunk_lost`:

| Planted fault | Before | After |
|---|---|---|
| None | 2, and 6 had no audit | 0 |
| Every origin omits an old chunk | 34 | 40 |
| Every origin omits its newest published chunk | 26 | 39, including those 26 |

**Tests.** `test_final_audit_reads_cpu_limited_origins` and `scenarios/random/random-14000690.toml` fail without the fix.
`PublishedChainTest.CopyFromCpuLimitedOriginsHasEveryReceivedChunk` runs the reader of `fetch` against such a standby.
