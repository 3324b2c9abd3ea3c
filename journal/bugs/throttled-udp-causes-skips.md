# A viewer whose UDP is throttled skips for seconds before it changes to TCP.

Status: fixed. Area: Ingest and players.

**Found by** a code review. With UDP limited to half of the stream's rate, a viewer skipped 57 chunks.

**Cause and fix.** There were three causes. The figures are the skips of that case after each step.

| Cause | Fix | Skips |
|---|---|---|
| The player probed TCP, which takes 0.7 s, only once playback was beyond the deadline | On the lowest rendition, it probes from the first lost packet train, and changes when the line is judged policed | 11 |
| The repairs that UDP had lost had emptied the player's repair budget, so the edge refused the backlog over TCP | A session that has moved to TCP may overdraw the budget by one burst | 0 |
| The probe restarted whenever one train passed the policer | It continues for 1 s | 0; it matters at other limits |

**What failed.** Refilling the budget once a minute left 2 to 7 skips at each retest of UDP. Refilling it every 15 s
worked, but raised a modified player's rate above 1.25 times the stream's. An overdraft is repaid, and does not.

The earlier change exposed a weakness on lines that are policed on both transports. After the failed test of TCP, the player
discarded its estimate, skipped for 8.6 s without `downlink_too_slow`, and restarted the backoff of its trials. It now keeps
the estimate.

**Cost.** The burst that one player can take doubles on TCP. The first retest of UDP comes 19 s after the change, not 15 s.
[Limits above half of the stream's rate](viewers-skip-on-sufficient-lines.md) can still cause skips.

**Test.** `ThrottledUdpTest.ViewerChangesToTcpWithoutASkip`, and `SlowDownlinkTest` for the kept estimate.
