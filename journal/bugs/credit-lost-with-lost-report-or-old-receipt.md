# Credit was lost with a lost report, and after 12 hours of one subscription

Status: fixed. Area: Accounting.

A code review found it (K10). Reports were sent once and were not cumulative, and a receipt expired after 12 hours.

Requests are now repeated until they are acknowledged
([credit-lost-when-node-changes-scheduler](credit-lost-when-node-changes-scheduler.md)). A reply renews a receipt that
is over 6 hours old, but only if the request earned credit, so an unused receipt still expires for good. A receipt from
the next hour is accepted, because another scheduler's clock may be a second ahead. The key of the first receipt is
unchanged, so an upgrade from 93ab6606 during a match keeps the credit of running subscriptions.

Two losses of at most 5 s remain. A player that has exited cannot repeat its last request. A revoked account cannot
report, and crediting it would defeat the remedy against collusion.

The tests are `CreditTest.LosesNothingWhileAllSchedulersAreCutOff`, `CreditTest.CountsNothingTwiceIfRepliesAreLost` and
`CreditRequestTest.RenewsTheReceiptOnlyWhileTheSubscriptionDelivers`.
