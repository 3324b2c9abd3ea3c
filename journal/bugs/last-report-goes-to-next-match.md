# A report that arrives after `start-match` counts for the new match

Status: open. Area: Accounting.

**Found by** a model tester, with breaks of 0.3 s. Up to 5 s of each player's bytes moved to the next match. The nodes' totals are
right, and so were the matches after breaks of 2 s.

**Cause.** A `CreditRequest` names only its stream, and `FleetRecords::find_match_name` takes that stream's latest match.

**Fix.** None was attempted. The request would have to name its match, and the scheduler would have to keep the earlier names.

**Test.** `test_match_gets_no_bytes_of_the_previous_one`.
