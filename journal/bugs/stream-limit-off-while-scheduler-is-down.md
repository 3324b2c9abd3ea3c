# The stream limit was not enforced while the account's scheduler was down

Status: fixed. Area: Access.

A code review found it (K15), and the manual admitted it. One scheduler counted each account.

An edge now also sends a claim to the next scheduler, up to eight, while the one before has not answered for 1 s. Claims
[carry their ages](stream-limit-stops-earlier-stream.md), so any scheduler reaches the same verdict without earlier state. Two edges
that disagree about a scheduler can only fail to stop a stream. The cost is the repeated claims during an outage.

`StreamLimitFaultTest.HoldsWhileTheAccountsSchedulerIsDown` shows it.
