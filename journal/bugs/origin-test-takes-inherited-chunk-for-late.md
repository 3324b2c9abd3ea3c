# The origins' test cluster took an inherited chunk for one that was published late.

Status: fixed. Area: Tests.

**Found by** `Regressions/RandomFaultTest.KeepsEveryTrackOnOneChain/94`, after a change moved its trajectory. Before that change, 9 of 300 seeds failed in the same way.

**Cause.** The test exempts inherited chunks from the deadline, and recognized one by a later epoch having *sealed* a chunk. Since the stream index, a term
commits its inherited chunks with its first span, which can precede any chunk of its own. Such a chunk is not sent to edges.

**Fix.** A chunk also counts as inherited if no running origin is in its epoch. An origin that publishes its own chunk is in that epoch, so the check of those is unchanged.
