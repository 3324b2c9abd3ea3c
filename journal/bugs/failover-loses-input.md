# The input that arrived during a failover was lost, although the standbys had received it.

Status: fixed. Area: Origin.

**Found by** a model tester: the third part of K12. A leader that paused for 0.6 s was replaced, and 0.5 s of input was
never published. A lone origin lost nothing in the same pause.

**Cause.** A standby discarded its input, and a new epoch started at the live position.

**Fix.** Each of three origins keeps 2 s of input (`InputHistory`). A new leader searches it for the payload of the last
100 ms of the chain, and seals what follows with the original arrival times and without a discontinuity. If its input lags,
it finds that input in the chain instead, and drops the bytes that the chain has. The match must be unique. It ignores
continuity counters, because each origin numbers a multiplex's tables. A leader that merely lacks input
[still loses it](preemption-loses-input.md).

**What remains.** A failover of over 1 s is treated like any longer stall, because a full system could not catch up. Origins
with different bytes (other encoders, or RTMP and `add_aac_audio` after different starts) cannot be joined within a GOP. In
both cases the epoch starts with a discontinuity, at a keyframe of the last 0.5 s if there is one.

**Cost.** 1 MB of memory for each 4 Mbit/s, and the backlog of a 0.6 s stall after each failover. In 52 mild schedules with
origin faults, 1.2% more chunks were due, and the share on time fell from 99.07 to 99.03%. Of 134 severe ones, 11 failed instead
of 7, mostly with other seeds. Two of the new failures were traced to other causes, and four were not traced.

**A mistake.** Each track's start reset the stream's timeline, which erased the period of another track's replayed keyframe. The
packager then restarted its playlists. A run with real processes showed it. It also showed players that reported a
gap, and waited for a keyframe, before a contiguous epoch (`EpochCrossingTest`).

**A side effect.** `edge-misses-chunks` fell from 36 to 28 carried viewers, because its chunk boundaries moved by 20 ms. The old
code had 27 with its partition 20 ms later. Faster polls changed nothing. An edge now requests a short gap together with the
newest chunk, which saves a round trip and gives 33 (`FailoverTest.EdgeFetchesTheChunksOfAShortPartitionInOneRoundTrip`).

**Tests.** `InputHistoryTest` and `test_failovers_neither_lose_nor_repeat_input`. Each origin test now also checks that a chunk
without a discontinuity continues its predecessor's input.
