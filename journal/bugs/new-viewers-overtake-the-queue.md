# New viewers pass waiting ones with the same network

Status: fixed. Area: Delivery.

**Found by** a model tester (`new_viewers_overtake_the_queue.py`): 11 and 9 of 25 admissions came within 4 s of the arrival, while earlier
viewers waited for 47 to 74 s.

**Cause.** A player does not know its NAT type in its first request, and counted as symmetric for 3 s. That class had no queue and no search
results, so it looked cheaper than the class of the waiting players.

**Fix.** Until it names its NAT type, a player waits in the class of the first waiting player that can use fog nodes. Barring it from
passing was not enough by itself: as a cheap waiting player it would have stopped the restricted classes.

**Test.** `JoinOrderTest.ViewersWithTheSameNatAreAdmittedInTheOrderOfTheirArrival`.
