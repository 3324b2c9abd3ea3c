# After a restore of the servers, running players signed their receipts for a match that no scheduler knew.

Status: fixed. Area: Accounting.

**Found by** a model tester, after the documented rollback: the next match's fog credit was under `(unknown)`. With players that started after the rollback it was right in 3 of 3 runs, and with players that kept running wrong in 3 of 3.

**Cause.** A receipt named the match of the player's lease. A restore lowers the servers' serial, and an edge renews a lease under its higher one, because that edge might only lag.

| Option | Verdict |
|---|---|
| The edge lowers the lease | A lagging edge would take the match from a viewer whose token has expired |
| The scheduler gives an unknown match the current name | A lagging scheduler would name the previous match |
| **The player names the match of its admission, or of a later epoch's signed span** | Chosen. It also works with servers of 0.4.0 |

**Limit.** Players of 0.4.0 still name their lease, until they are restarted.

**Test.** `test_credit_names_the_match_after_a_restore_has_lowered_its_serial`.
