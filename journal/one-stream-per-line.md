# One stream for each line

A line of 1.55 times the stream's rate carries the CDN alone, or fogrelay alone. With both, 40% of the chunks were skipped for good: the first three
segments come from the CDN beside the stream, and each skip downloads another. A client that a redirect had sent to the CDN also kept receiving the
stream, as did one that plays another rendition than its edge grants.

`SubscriptionPolicy` now decides when the player leaves, and `Player::set_suspended` ends the session as an exit from the rollout does.

| The player leaves if | It returns |
|---|---|
| Its own estimate of the line is below 2.2 streams, and a client loads video from the CDN | Once the downloads pause for 250 ms, and take under 85% of the line. The library sees no download, and waits 30 s |
| For 30 s, clients have used the CDN and under a fifth of the stream | After 30 s |
| The last answer was a redirect to the CDN's manifest, and no request has followed 20 s of chunks, or 3 s on a narrow line | At the next request |

Each failed return doubles the wait, up to 5 minutes. For 30 s after a return on a narrow line, `play` limits CDN downloads to the line's spare rate.

## Options

The runs are of a tester's script on a line of 6.3 Mbps with BBR, on a busy machine. Its client loads each segment 2 s after that has ended. It passes
if nothing comes from the CDN from 50 s on.

| Design | Result |
|---|---|
| Leave at a skip during a download | Not built. On a wide line, a large failure of fog nodes would make all viewers leave and join again. The link estimator already tells a narrow line from lossy sources |
| Leave once the CDN delivers a fifth of the stream's rate; limit downloads by pausing the transfer | 1 of 2 passed. The stream starved the first download at 0.4 Mbps, so the player left 2 s late. A pause of 1 s in the chunks lifted the limit, and the kernel's receive buffer then took 500 kB at the line's rate |
| Also count `Content-Length`; limited downloads get a connection with a receive buffer of 32 KiB | 3 of 8. The first 2 s include TCP's recovery, and so looked like a client that has caught up. Its bursts raised the peak over 1 s, and with it the limit, from 1.4 to 3.5 Mbps |
| Return only after a pause in the downloads; measure the line over 3 s, after the first second | 4 of 4. Chosen |
| Request only the missing ranges | Not built. The first segments are missing whole, and a range [cannot show the version](cdn-fallback.md) |
| Keep the admission, and take no stripes | Not built. Edges would count the player as starved, and hold bandwidth that nobody uses |

## Cost

- A player that leaves loses its admission, and on a full cluster then waits on the CDN. It learns of a revocation only at its return.
- A client that loads up to the live edge, as common players do, [does not stall](cdn-fallback-table.md). One that stays behind that edge needs the
  CDN and the stream together until it reaches the store. The script's client, 4 s behind, was delayed by 6 to 7 s once. Avoiding that needs the
  gateway to read ahead from the CDN, and so to parse the manifests. That was not built.
