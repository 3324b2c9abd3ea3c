# A browser on a narrow line skipped its first chunks before it could ask a second edge.

Status: fixed. Area: Delivery.

**Found by** the simulator: `national-match-day.toml` on 16 sites broke `no_second_edge_asked` 81 times.

**Cause.** A browser began its connection to the second edge at about the time of its admission. The first chunks then filled
the line's queue, and each of the handshake's five round trips took up to a second.

**Fix.** A browser sends a hello to its second edge together with its first request to join. It does not ask that edge for
admission any sooner. Three seeds with 100 viewers on lines of 150 to 350 kbps had broken the rule 41 times, and no longer do.

**Wrong guess.** We had rejected this because it would double the edges' WebRTC sessions. But in traces of `match-day.toml` and of four
national sites, every browser that reached an edge already connected to at least two. Connecting as soon as the line is known to be narrow
left 45 violations.

**Cost.** A browser that would never have needed its second edge costs that edge one handshake, and an idle connection for 10 minutes.

**Test.** `test_browsers_break_no_rule_on_skips`, and `scenarios/random/random-9600762.toml`.
