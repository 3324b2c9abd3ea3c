# The CDN as the way back

With all edges dead and a working CDN, pages showed nothing: only an edge's answer to a waiting player carried the CDN's URL.
The CMAF gateway did forward requests, but only after 3 s of silence, and it aborted the responses in progress. The rejected
options below were estimated, not built.

| Question | Choice | Rejected |
|---|---|---|
| Where does a new page learn the CDN? | Settings, which already reach cluster files, deployments and `cluster.json` | A parameter of the page's link: anybody could then show any video under the operator's address. The overflow URL: it is signed, and only for viewers with a token |
| A response in progress | The gateway requests the whole object, compares the CRC of the bytes that it has sent, and continues | A range request saves up to a segment, but cannot show that the CDN has the same version, and a server may end the range of a growing object early |
| When does the gateway give up? | After 1 s without a chunk. An idle track now has padding every 200 ms, so silence is a fact about delivery | The playout deadline of 2 s: a low-latency player's buffer is shorter |
| A lower rendition from the CDN, for CMAF | The gateway limits its download rate | Refusing the higher renditions needs the ladder, which a player without an edge lacks. Editing the manifest reaches no player that has loaded it |
| Two failing CDNs | A page changes at once only to a CDN that has not failed for 3 s | Changing after every failure would bypass the pause between retries |

With `cdn_spread_ms = 0`, a client that read consecutive chunked segments saw a longest silence of 1.02 s while the edge, the
scheduler and the origin were killed and restarted (one run of `test_cmaf_fallback.py`). No response was aborted.

In Chromium, with a live delay of 3 s and the default settings, hls.js, dash.js and Shaka Player (HLS and DASH) had no stall through
that outage and a rollout of 100, 0 and 100 (one run each of `test_cmaf_players.py`). Shorter delays were not measured.

A mistake: the store first treated that silence as a gap. After a failover, a successor's older playlist then looked like a
packager's restart, and the store discarded its objects.

A page still restarts its media source on the CDN, so its picture stops for some seconds. How real players react to the
gateway's rate limit was not measured.

## Rollout

An account outside the rollout is an ordinary waiting viewer that no queue holds, so pages, the gateway and the library needed
no new state. Its cost is that of a waiting viewer, a request to each of up to four edges every 3 s.

For an admitted player, the edge sets a flag and the player leaves by itself. An edge that ended the session would have needed
an exception to the promise that nobody is evicted, and fog nodes would have kept delivering. A modified player can ignore the
flag, so the rollout is no access control.

The edges lower the kept share by 10% per second. Unlike the delay after an outage, that spreads the CDN's load at no cost,
because a player keeps its stream until its turn. Through a rollout of 100, 0 and 100, the gateway's client saw a longest silence
of 0.25 s (one run).
