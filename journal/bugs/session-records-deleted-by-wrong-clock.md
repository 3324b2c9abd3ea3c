# An edge that started with a clock 8 days ahead deleted all session records

Status: fixed. Area: Accounting.

A model tester found it (fleet 17, `future_clock_deletes_sessions.py`).

Files expired by comparing their names with the clock. The delivery store counts days instead, but that would keep a
quiet edge's records beyond the promised 7 days. At a start, a wrong clock cannot be told from a long downtime.

Files now expire only by a clock that has run for an hour without a step of over an hour. The size limit applies at
once, and so does a retention of 0. Files that a wrong clock has dated in the future expire once the present clock has
run for the retention. The cost is that expired records stay for up to an hour after a start.

`SessionStoreTest.ExpiresRecordsOnlyByAClockThatHasRunForAnHour` shows it. The script passes.
