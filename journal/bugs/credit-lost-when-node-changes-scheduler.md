# Subscriptions earned nothing once their fog node had changed its scheduler

Status: fixed. Area: Accounting.

A model tester found it (fleet 1, `node_changing_scheduler_loses_credit.py`). After a drain was cancelled, the worst
node got 45% of the bytes that the kernel counted, and the export exited with 0.

## Cause

Credit needs two witnesses at one scheduler: the player's report, and the node's heartbeats, which bound it. The report
went to the issuer of the ticket, because only it could verify the receipt. The heartbeats went to the node's present
scheduler. After a drain, a restart or a new prefix table these differ for the rest of the subscription.

## Options

| Option | Verdict |
|---|---|
| The node keeps sending heartbeats to each issuer | Does nothing for a removed site |
| The node ends the subscriptions of its old scheduler | Moves viewers for the sake of bookkeeping, and fails when nobody can take them |
| Schedulers store both witnesses, and the export takes the minimum | A removed site is exported separately, so each half would have only one witness |
| Cumulative counts per subscription | 800,000 entries per scheduler, and a scheduler that restarts or takes over has no baseline: it must count all again, or nothing |
| The report follows the node, and is acknowledged (chosen) | One entry per player |

## Fix

A grant has a second receipt, under a key that all schedulers derive. The player names, in each renewal, the scheduler
that it believes the node to use, and the node answers if that is wrong. `CreditReporter` sends each byte in one
`CreditRequest` to that scheduler, and repeats it there until a reply arrives. `CreditHistory` makes a repetition count
once. The reply returns the bytes beyond a limit, which the player requests again, wherever the node is by then. A limit
or a wrong guess thus delays credit, and does not lose it.

A restarted scheduler cannot know whether its predecessor counted a repeated request. The request carries its age, and
one that is older than the process is acknowledged without credit. That loses at most one report per player, and never
overstates.

The first receipt stays, because released players send one report to several schedulers, and only one may count it.
Those players still have this bug.

My first version dropped all requests for a revoked node. `test_match_day.py` then showed that node 24% short, because its last
bytes before the revocation are requested after it. It now uses up its earlier allowance, and only the rest is dropped.

## Cost

5 bytes per grant, 2 or 3 per renewal, and one request and reply per player and 5 s. These have their own rate limit, so
that they delay no join. The key derives from the first cluster secret, because a rotation can finish within one report
interval. Whoever has a leaked secret and a viewer's account can therefore still forge receipts, within the limits of
accounts and slots.

## Test

`CreditTest.FollowsNodesThatReturnFromADrain`, and the other cases of `credit_test.cpp` and `CreditRequestTest`. The
script now gives 99.9% for the worst node.
