# Some random schedules break rules of admission and timeliness for unknown causes.

Status: open. Area: Delivery.

**Found by** the simulator. [The report](../reports/failing-schedules.md) has the rate of each rule.

**Cause.** Traces of the first violation explain a part of them:

| Rule | Schedules | Cause |
|---|---|---|
| `window_p99_over_3_s` | 4 of 6 | [A killed predecessor's stream](predecessor-stream-congests-line.md) |
| | 12000100; 12000374 | A line of 172 kbps; [a short outage](short-faults-on-full-ladder.md) |
| `decodable_chunk_skipped` | 4 of 8 | The chunk was complete, but its [key was missing](fog-only-player-lacks-key-of-new-epoch.md) |
| | 3 of 8 | A browser had [closed](browser-closes-congested-fog-connection.md) or replaced the connection |
| | 12000673 | Corrupt stripes |
| `join_unanswered` | 6 of 7 | Edges restart, and a waiting browser needs about ten round trips to notice and reconnect, at an RTT of 400 ms or with 30% loss |
| `below_entitlement` | 5 of 7 | The link estimate stays too low for over 8 s after the line was slowed or congested |
| `no_edge_asked`, `no_second_edge_asked` | 6 | [Late requests](late-requests-to-edges.md) |

The revoked and stopped stripes and `player_not_playing` are not traced. In one earlier `direct_stripe_revoked` (10000491), the edge revoked
2.05 s after its capacity had returned, where 2 s are allowed.

**Fix.** Only those that the linked entries describe. None was attempted for the other rows. Of 400 schedules from seed 13,000,000,
13 failed before those fixes and 11 after, which is within the noise. Three of them break further rules, for causes that are older than those fixes:
[`skip_before_deadline`](one-way-delay-advances-edge-clock.md) (13000221),
[`delivered_chunk_skipped`](rejoining-player-drops-newest-stripes.md) (13000223) and
[`join_took_withdrawn_room`](checker-misattributes-delayed-subscription.md) (13000001).
Schedule 13500195 breaks `skip_not_logged` with 4 of the seeds 1 to 20 before those fixes and 1 after. That is not traced.

**Test.** The schedules `*-1200*.toml` and `*-1500*.toml` in `scenarios/known-bugs/` are expected to fail, one for each rule.

`random-810133` passed until other fixes changed its course, and now shows [a request 59 ms late](late-requests-to-edges.md).
It moved to `scenarios/known-bugs/` unchanged. Two expected failures stopped failing without a fix, and got other seeds.
`random-12000533` also stopped failing without a fix. It moved to `scenarios/random/`, and a new schedule shows its rule.
