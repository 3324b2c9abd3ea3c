# After a full disk, the next confirmed control was missing from the audit log

Status: fixed. Area: Operation.

A model tester found it (operator 11, `audit_loses_control_after_full_disk.py`). A failed write left a partial line, and
the next entry was appended to it.

An entry now starts a new line. Entries that cannot be written stay in memory, up to 16 MiB; `audit` returns them, and
the server writes them with the next entry or status. `audit_write_failed` reports that state. The write is checked by
the file's size and last byte, not by spdlog's result.

A restart during the full disk still lost those entries. The file now has 512 KiB allocated beyond its end, so about 2,000 further entries reach the disk, and survive a crash too. An edge
or a scheduler also holds 4 MiB in `exit-reserve`, which it frees before its last writes of the session records and the delivered bytes. Refusing a control that cannot be audited was
rejected: a full disk must not prevent a freeze of joins.

Limits: the file system must support `fallocate` and overwrite in place, as ext4, XFS and tmpfs do. A crash on a full disk still loses the session records and the delivered bytes since it filled, and so does
an exit with over 4 MiB of them, or one at which another process takes the freed space first.

`AuditLogTest.EntryAfterAPartialLineIsReadable` and `EntryThatCouldNotBeWrittenIsReturnedAndWrittenLater` show it. The
script passes. `test_full_disk.py` shows the restarts.
