# An edge that was cut off together with one origin kept its players, who played nothing.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 1, `edge_with_isolated_origin_keeps_its_players.py`. Eight players played nothing
for 20 s beside a healthy edge, and their edge stayed ready.

**Cause.** An edge counted as current while any origin answered it. Packagers use the same follower.

**Fix.** A status says how long the answers of both other origins have been overdue, and the follower backdates the
answer by that time. An isolated origin thus looks exactly like a silent one, after the same second. One peer is enough,
because any quorum includes the origin or that peer, and standbys relay.

**Other options.** `OriginStatus::is_current` exists, but is also false while a healthy origin copies a chunk, and as a
flag it would add its 0.5 s to the edge's second, of a deadline of 2 s. Requiring a leader would make all edges unready
in a slow election.

**Cost.** While two of three origins are down, all edges are unready, as they are without a lone origin. Nothing is
published then.

**Test.** `PublishedChainTest.IsolatedLeaderAndItsEdgeCountAsLost`. The script passes.
