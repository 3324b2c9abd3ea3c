# Edges may admit viewers while players that reach only fog nodes skip

Status: open. Area: Delivery.

A code review listed it (the second half of K7). A unit test reproduces it, and no fix was built.

A player that reaches no edge keeps its lease for as long as fog nodes deliver. Its edge releases its reserve after 19
s, and does not hear of its skips. No edge can send it anything meanwhile, so those skips are not caused by the joins;
but its share of the reserve is gone when it returns. A fix would derive the fog load from the slots that nodes report
as needed, and not only from what players report.

**Test.** `OpenEdgeBugTest.KeepsTheReserveOfAPlayerThatReachesOnlyFogNodes`, expected to fail.
