# Without input, `fetch` stays refused after an origin is replaced while the third is down.

Status: a documented limit. Area: Origin.

**Found by** a model tester (`fetch_refused_without_input.py`): exit code 1 after 100 s, although the survivor had every
chunk. A regression of [fetch-succeeds-with-missing-chunks](fetch-succeeds-with-missing-chunks.md).

**Cause.** A log stayed unverified until the third origin answered, or until the unverified epoch's chunks expired.
Expiry follows stream time, which does not advance without input.

**Fix, if the survivor was the leader.** The process that led the newest epoch in etcd has every published chunk, also after it
has resigned. Copying its log now verifies the replaced origin. The survivor also remembers an unverified epoch now, so a second
restart of the replaced origin no longer lets `fetch` succeed with missing chunks.

**No fix is possible otherwise.** A standby sees the same in two runs. In one, the other two origins stop. In the other, it is cut
off, they publish further chunks, and then stop. Once one of them has lost its disk, only the third can tell the runs apart.
Success would be a wrong answer in the second run. `--allow-incomplete` reads the log.

A second review confirmed this. A leader's notice that it has no input proves nothing, because the input can return just after the standby is
cut off. etcd could record each return, but the stream could then not resume while etcd is down, and its members share these machines.

**Tests.** `PublishedChainTest.CopySucceedsWithoutInputAfterAReplacementWhileTheThirdOriginIsDown`. The two runs are
`InputFailoverTest.CopyIsRefusedAfterAReplacementWhileTheLastLeaderIsDown` and
`PublishedChainTest.CopyFailsUntilTheOnlyHolderOfPublishedChunksReturns`.
The manual states the limit.
