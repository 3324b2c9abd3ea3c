# A restarted edge gave away the bandwidth of players that were out of contact

Status: fixed. Area: Delivery.

A code review listed it (K7). A unit test reproduced it: four players were frozen for 13 s across the restart, 4 others
were admitted after the warm-up of 3 s, and 3 of the returning players were starved.

Only the edge knew of those players. Each edge now tells the origins its committed rate with its polls, and a new
process asks for the last value of its address. What the warm-up does not account for stays reserved until 19 s after
that report, when the old process would have released it too.

Stopping all joins for 19 s after every start would be safe, but also on an empty cluster. Neighbors as the memory fail
with one site, and when all edges restart. A file would not survive a new disk, and the roles do no I/O.

The cost: players that have moved to other edges count twice for up to 16 s. If the edge and all origins restart
together while players are cut off, nothing remembers them.

The test is `EntitlementTest.RestartedEdgeKeepsTheBandwidthOfPlayersThatAreOutOfContact`. The other half of K7 is
[open](fog-only-players-not-counted.md).
