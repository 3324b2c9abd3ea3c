# If `end-match` arrives while all edges are cut off, players play about 2 s of the break

Status: fixed. Area: Delivery.

**Found by** a model tester. The edges reached only the operator, for 3.5 or 6 s. When they returned, players with fog nodes played
6 or 7 chunks from after `end-match` before they showed the end. A player without fog nodes logged a `gap`, but no skips, for the
match's last second.

**Cause.** Only edges got `end-match`, and the origin learned of it from them. Until then it sealed the break with the match's key.
Fog nodes delivered those chunks before an edge answered the player, and no edge knew the match's last chunk.

**Fix.**

- After the first edge's confirmation, `fogrelay control` sends the same request to the origins. They get only what replication
  would give them later, so a command that no edge confirms still has no effect. Origins of earlier releases are omitted.
- The leader [reports the match's last chunk](end-match-during-warm-up-omits-skips.md). An edge that loses the origin without having
  heard it since `end-match` treats its own position as a lower bound, and a player waits for an exact one.
- If the operator reached no origin either, an edge does not feed the chunks of its outage that follow `end-match` and have the
  match's key. My first version checked only pushed chunks, and fog nodes fetched them when they resumed their feeds.

**Cost.** If no edge learns the exact position, `ended` comes one playout deadline later, and the last chunks
[get only a `gap`](match-end-lost-with-leader-and-all-edges.md). The origins' audit logs list `end-match` too.

**Test.** `IsolatedEdgesTest`, which now allows 1 chunk of the break instead of 20, and
`test_origin_gets_end_match_while_no_other_server_reaches_it`.
