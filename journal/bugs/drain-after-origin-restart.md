# Just after an origin's restart, the last working edge could be drained.

Status: fixed. Area: Operation.

**Found by** a model tester. New viewers then played nothing.

**Cause.** `drain` had been made to accept any server that is not ready, for a moved origin. An edge is not ready for 3 s after
it has become current, although it serves viewers.

**Fix.** An edge that is current with an origin needs a replacement.

**Test.** `test_last_edge_is_not_drained_after_a_restart_of_the_origin`.
