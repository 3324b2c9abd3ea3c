# A restart during a drain credited the site's bytes to the ISP `(unknown)`

Status: fixed. Area: Accounting.

A model tester found it (fleet 10, `drained_restart_loses_isp.py`): 23% of the bytes had no ISP.

The ledger asked the pool for a node's ISP, and a draining scheduler keeps its pool empty. The ISP now arrives with the
heartbeat that fills the node's allowance, so no byte can be credited without it.

`DeliveryLedgerTest.ReceiptOutlastsARestartAndTheNodesDeparture` and the cases of `CreditRequestTest` check the ISP with
no pool. The script now gives 0%.
