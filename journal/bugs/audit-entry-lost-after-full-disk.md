# After a full disk, the next confirmed control was missing from the audit log

Status: fixed. Area: Operation.

A model tester found it (operator 11, `audit_loses_control_after_full_disk.py`). A failed write left a partial line, and
the next entry was appended to it.

An entry now starts a new line. Entries that cannot be written stay in memory, up to 16 MiB; `audit` returns them, and
the server writes them with the next entry or status. `audit_write_failed` reports that state. The write is checked by
the file's size and last byte, not by spdlog's result.

Cost: a restart during the full disk still loses those entries from this server's file. Its log output has them.

`AuditLogTest.EntryAfterAPartialLineIsReadable` and `EntryThatCouldNotBeWrittenIsReturnedAndWrittenLater` show it. The
script passes.
