# A report that arrives after `start-match` counts for the new match

Status: fixed. Area: Accounting.

**Found by** a model tester, with breaks of 0.3 s. Up to 5 s of each player's bytes moved to the next match. The nodes' totals are
right, and so were the matches after breaks of 2 s.

**Cause.** A `CreditRequest` names only its stream, and `FleetRecords::find_match_name` takes that stream's latest match.

**First fix.** Partial: the scheduler keeps the earlier names, and a repeated request counts for the match of its first transmission. With a
partition from 15 s before `end-match` until `start-match`, the first match got 99.6% of its bytes. A request that is first sent after
`start-match` still counts for the new match, and so do bytes that a scheduler returns then. By the code, one match name per session
would not suffice, because a session can continue through a short break. The player would have to split its bytes at the break's
chunk, with a new wire field. That was not built.

**Fix.** Each [receipt](../receipts.md) names the match of the lease under which its bytes arrived.

**Test.** `test_match_gets_no_bytes_of_the_previous_one`.
