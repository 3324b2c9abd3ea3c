# The origin measures its input in media time

## Problem

Four open bugs had one cause: the origin knew only when bytes arrived, and how many. It took segments that were 1 s apart for
stalls, counted pauses as stored video, and had no position in its input if the leader's bytes differed. A record of real processes
added two: a leader that could not commit cost 26 to 32 frames in 12 of 12 failovers, and 4 of 9 rolling restarts lost or repeated frames.
Input after a stall of over 1 s was not stored at all.

## The fact

Each run of input, and each chunk, has the DTS of its newest frame modulo 2^32.

| Where a chunk's media time could be | Verdict |
|---|---|
| In the log record | Replication and `fetch` carry only sealed chunks, so a standby would lack it |
| Four more header bytes | It changes every chunk boundary and the capacity arithmetic |
| In four header bytes that are always zero | Chosen. A bit of the version marks it, so stored chunks read unchanged |

## Stalls

`InputClock` computes the lag: arrival time minus media time, against its usual value. That replaces the average input rate, two
catch-up detectors that converted bytes to seconds, the rule of 0.5 s of continuous input, and the factor of 4 after a restart.

The first guess was that timestamps make this exact. They do for lost input, which has no lag. But an encoder whose clock stops during a
pause has a lag that it never recovers, and a sender of segments has a sawtooth. So a lag whose minimum is equal in two successive
seconds becomes the usual one. A burst that precedes a silence is a segment, and such a sender counts as present until its next one is due.

## Late input

| Option | Verdict |
|---|---|
| Seal it into the track, and do not send it | Edges would fetch the gap, and every player would log skips |
| A local file | It is lost with the leader's disk |
| A separate track that no catalog lists | Chosen. Storage, replication and the log reader work unchanged |

Each late chunk names the published chunk that it follows. They are sealed at 8 times the mean rate, and only once the term has committed a
chunk, so a slow or full disk gets no further load. They need no commit. `fetch --manifest` omits them, because scripts divide the output by the manifest's sizes.

At first, the end of a term lost the late input that was still queued: for 5 s after a stall of 40 s. Flushing the queue at a shutdown
would not help in a crash, and a commit for each late chunk would delay live chunks. So every origin keeps its input of a pause in the
publication for another 12 s. A new leader locates both ends of each recent gap in that input by their bytes, and queues what the late
track lacks (`LateInputStore::fill_gaps`). Without a pause the history stays at 6 s, so a looped input has no further ambiguous matches.

A seeded test then combined a stall with a crash, a pause, an isolation or a restart, and added up the bytes. In 13 of 300 seeds the copy
repeated late input: a leader that was cut off had stored chunks that its successor did not know, and stored again. Fixing the late track's
predecessor at the start of a term was rejected, because a leader that had not caught up would abandon complete gaps. Each late chunk now has
an offset in its gap, and a later chunk replaces everything from its offset on. A gap before a contiguous chunk is empty.
All of 1,000 seeds then passed.

## Failover

`ChainTail` tries the exact bytes, then the same packets with some missing, and then the media time. Only the first two continue inside a
GOP. Packets that both inputs have give the offset between their clocks, which RTMP connections can have. A new leader whose input is
behind waits until its media time passes the chain's, and searches then. That replaces the comparison of each arriving byte, which needed a history.

Renditions whose delays would differ by over 1 s all get the longest. The others then pause once, for 1.1 s at a skew of 1.6 s. Two
tests cannot both hold: no loss, and an age under 1 s three seconds after that failover. The age is 1.24 s, or 1.7 s with `shape_input`, and the
limit in `LeaderWithOneLateRenditionDoesNotMisalignItsSuccessor` is now 1.8 s.

A restarted standby is ready once its input reaches back to the leader's last chunks. A fixed 1 s of input was tried first, and missed the limit of 0.5 s
for a catch-up. After 20 s it is ready without input, or an origin to which the encoder does not yet send would block a deployment.
Until then it campaigns last. [A CMAF source](cmaf-failover.md) has its own rules.

## Leaders that cannot commit, or have damaged input

Standbys subtract the leader's reported isolation from its last contact. They also time out if they lack the same sealed chunk for 400 ms
and a round trip. When no origin could send chunks, that gave 107 epochs in 64 s, so it applies only to an epoch that has published.

Each origin reports in which of the last 32 s its input lost packets. A standby takes over if the leader has three such seconds plus four
times its own, counting only seconds in which it had input. It does so at most once a minute. A recovered input does not take the leadership back.
On real processes, with 2% loss on the leader's input, a standby took over after 5.2 s. Release 0.3.0 kept that leader for all 30 s (one run each).

## SRT and etcd

libsrt keeps a closed connection's buffer, and delivers each packet when it is due. Reading until `SRTO_RCVDATA` is zero recovered all
of the 1.9 s that a latency of 2 s had lost. The etcd monitor sends a transaction whose put is in the branch that never runs. An etcd with
a `NOSPACE` alarm refuses it, and a healthy one gets no new revision.
