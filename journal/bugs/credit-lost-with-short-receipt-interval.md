# A `receipt_interval_ms` below 2,000 discarded a share of all credit

Status: fixed. Area: Accounting.

A model tester found it (fleet 7, `short_receipt_interval_loses_credit.py`): 61% were credited at 1,000 ms.

The scheduler allowed one report in 2 s whatever the setting, and a dropped report was never repeated. The same held for
the limit of 20,000 requests per second. The limit per player now follows the setting, which also helps released
players, and dropped requests are repeated
([credit-lost-when-node-changes-scheduler](credit-lost-when-node-changes-scheduler.md)). A node's allowance lasted three
intervals, which at 500 ms is less than two heartbeats, so it now lasts at least 15 s.

`ShortIntervalCreditTest.IsComplete` shows it. The script now gives 99.8%.
