# A player behind a small path MTU keeps skipping on TCP, because it still relies on its fog nodes.

Status: fixed. Area: Delivery.

**Found by** the simulator: `player_not_playing` in schedule 10000271. A viewer on a line of 194 Mbps with an MTU of 1,280
played a third of the chunks for 50 s.

**Cause.** A regression of the fix for UDP that is blocked only to the edges, after which a player on TCP keeps fog nodes
that deliver. The stripes of short chunks, such as the last one before each keyframe, pass the limit. The nodes thus stayed
live, the player took no direct stripes, and the repairs of all full chunks exceeded its budget.

**Fix.** The player leaves its fog nodes once full stripes have arrived only over TCP for longer than the backlog budget.

**What failed.** The first version required a recent full stripe over UDP. It passed the test, but a quiet scene has no
full stripes, so it would have dropped working fog nodes.

**Test.** `EdgePathMtuTest.PlayerOnTcpLeavesFogNodesThatDeliverOnlySmallStripes`: 91 skips before, and none after.
