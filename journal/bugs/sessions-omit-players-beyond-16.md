# `sessions` silently omitted an account's players beyond 16

Status: fixed. Area: Accounting.

A model tester found it (fleet 19, `sessions_omit_players_beyond_16.py`).

An account had at most 16 records per edge and minute, although `max_streams_per_account` goes to 100 and each rendition
takes a record. The limit is now 400, and the last record notes an omission, in a free bit of the stored format. One
account can thus take 0.16% of an edge's table instead of 0.006%.

`SessionStoreTest.OneAccountCannotFillTheRecords` asserted the old limit. It now asserts the new one, and the note. The
script passes.
