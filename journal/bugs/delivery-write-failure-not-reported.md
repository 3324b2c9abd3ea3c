# A scheduler's full disk showed nowhere, and a restart then lost all credit since it filled

Status: fixed. Area: Accounting.

A model tester found it (fleet 15, `full_disk_restart_loses_credit.py`). The only sign was one log line, and exports of
earlier months failed too.

The store already kept the bytes in memory and wrote them later. It now sets `deliveries_write_failed`, which `status`
and `FogrelayStateNotStored` report, and logs the loss if it is stopped before it can write. An export fails only if its
own period is not stored. A reserve file that is deleted on a full disk would not help, because whatever fills the disk
takes that space too.

`DeliveryStoreTest.ReportsAFailedWriteAndStillReadsEarlierPeriods` shows it. The script passes.
