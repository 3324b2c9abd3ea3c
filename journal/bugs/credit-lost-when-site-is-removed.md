# Removing a site ended the credit of its nodes' running subscriptions

Status: fixed. Area: Accounting.

A model tester found it (fleet 2, `removed_site_ends_credit.py`): the worst node got 5% of its bytes. Players reported
only to the issuer of a ticket, which no longer existed.

The fix is that of [credit-lost-when-node-changes-scheduler](credit-lost-when-node-changes-scheduler.md): requests go to
the node's present scheduler. A player learns of the move with its next renewal, within about 1.5 s. A request in that
time still counts at the drained site, so [the drain waits for it](drained-scheduler-still-gets-credit.md).

`CreditTest.ContinuesAfterTheIssuingSchedulerIsRemoved` shows it. The script exports one site alone, which now needs
`--allow-partial` and exits with 1. With that change, it gives 97.8% for the worst node and 99.7% in all.
