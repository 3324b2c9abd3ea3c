# A subdirectory in `sessions/` made an edge lose every minute of records

Status: fixed. Area: Accounting.

A model tester found it (fleet 8, `sessions_lost_with_subdirectory.py`).

The clean-up called `file_size` on every entry, which throws for `lost+found`. It ran after the minute's records had
been taken from memory and before they were written, so any error there or in the write lost them. It would also have
deleted foreign files.

The store now touches only names that it writes, and keeps records in memory until they are written, up to 2 million.
Queries include them, and `edge_sessions_write_failed` reports the state. `deliveries/` had the same mistake in a milder
form: a foreign entry counted as one of the 400 days, or was deleted.

The tests are `SessionStoreTest.IgnoresForeignEntries`, `SessionStoreTest.KeepsRecordsUntilTheyCanBeWritten` and
`DeliveryStoreTest.ForeignEntriesNeitherCountAsDaysNorAreDeleted`. The script passes.
