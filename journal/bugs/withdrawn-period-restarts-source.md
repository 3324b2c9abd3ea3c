# A shortened or cancelled advertisement period restarts a DASH source.

Status: open. Area: Ingest and players.

**Found by** a model tester. Gateways discard their segments, so a viewer 6 s behind loses two or three. An announced period also turns a backward step of `publishTime` into a stall of 10 s.

**Cause.** `find_timeline_end` takes the end of the last period, although that is prepared.

**Fix.** None was attempted. It should compare only periods that are not prepared.

**Test.** None.
