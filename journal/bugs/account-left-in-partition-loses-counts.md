# `sessions` lacked the last counts of an account that a player had left during a partition.

Status: fixed. Area: Operation.

**Found by** a model tester.

**Cause.** A token of another account ended the session after at most 2 s, although no edge could hear its last update. The next session must not report those counts, because they are another account's.

**Fix.** The 2 s start only once an edge answers, and also apply while the home edge is silent. The next session could not join before that either. Passing the counts on with the old lease as their proof would have needed
a new message, and a second account on one channel.

**Cost.** After a partition, the new account joins up to 2 s later. A player that exits in the partition still takes its counts with it.

**Test.** `SessionCountTest.AccountThatIsLeftInAPartitionGetsItsLastCounts`.
