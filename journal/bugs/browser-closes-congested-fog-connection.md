# A browser on a congested line closed the connections of working fog nodes, and skipped chunks that they had completed.

Status: fixed. Area: Delivery.

**Found by** the simulator: `national-match-day.toml` on 16 sites broke `decodable_chunk_skipped` 62 times. The reported cases were all
viewers on lines of 150 to 350 kbps. A hundred such viewers and 200 fog nodes reproduce it in 8 s.

**Cause.** The driver closed a fog node's connection 2 s after a renewal if no message had arrived since. A node answers no renewal, and
sends three stripes in that time, which a full queue can all drop. Its NAT refuses a new socket, so the source was lost, while the
node went on sending to the closed connection for 5 s.

**Fix.** The timeout of an introduced node's connection is 5 s, after which the node stops too. A new introduction still replaces
a connection that has been unanswered for 2 s, because the node may have restarted. Three seeds of the small case break the rule
0 times instead of 37, and have 8% fewer skips.

**Cost.** A dead node's connection stays open for 3 s longer.

**Test.** `SilentFogNodeTest` and `test_browsers_break_no_rule_on_skips`.
