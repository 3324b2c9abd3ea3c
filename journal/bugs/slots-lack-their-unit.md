# When the highest rendition returned, joins took the capacity of its viewers.

Status: fixed. Area: Delivery.

**Found by** a model tester on real processes, in 2 of 10 runs. The highest rendition of a full cluster stopped for 40 s. Within 0.2 s of its return,
one edge admitted three waiting players, and two or three of the 37 earlier viewers then stayed lowered.

**Cause.** A fog node reports its supply in slots, and a slot is one stripe of the highest live rendition. The edge multiplied that count by the
rate of its own highest rendition. The node learns of a return only from the reply to its next update, so for a third of a second the edge
counted each small slot as a large one. The supply then seemed to cover all lowered viewers, and the edge reserved nothing for them.

**Fix.** `FeedUpdate` names the track that measures its slots.

On real processes, alternately, 5 of 15 runs left one to six viewers lowered without the fix, and none of 15 with it.

**Wrong guess.** We first blamed the 250 ms between a return and the edge's next survey of lowered players, and kept the reserve of a stopped rendition
for 2.5 s more. A test that forbade joins for 5 s failed with and without that change, but its joins followed the restorations and had room. Joins
before them occurred in none of 24 phases in virtual time, so the change was dropped. The slot counts in the tester's timeline, 852 and then 276, showed the cause.

**Test.** `StopAndReturnOfTheHighestRenditionLeaveTheFogSupplyUnchanged`. Without the fix, the reported supply falls to 0.56 of its steady
minimum and rises to 2.2 times its maximum.
