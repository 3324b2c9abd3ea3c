# After a full disk, the next confirmed control was missing from the audit log

Status: fixed. Area: Operation.

A model tester found it (operator 11, `audit_loses_control_after_full_disk.py`). A failed write left a partial line, and
the next entry was appended to it.

An entry now starts a new line. Entries that cannot be written stay in memory, up to 16 MiB; `audit` returns them, and
the server writes them with the next entry or status. `audit_write_failed` reports that state. The write is checked by
the file's size and last byte, not by spdlog's result.

A restart during the full disk still lost those entries. The file now has 512 KiB allocated beyond its end, so about 2,000 further entries reach the disk, and survive a crash too. Refusing a control that cannot be audited was
rejected: a full disk must not prevent a freeze of joins.

For the session records, the viewers' totals and the delivered bytes, a server first freed 4 MiB at its exit, which helped neither a crash nor a large site. Each of the three now has a `DiskReserve`. A write that fails for
lack of space gets 64 KiB of it, and twice as much at each further failure. The reserve then takes back what is left, so a rewritten file costs it nothing. A spill file that is overwritten in place was rejected: it needs
a second format and a recovery for each of the three. Deleting old session records would lose confirmed data.

Cost: an edge holds 6 MiB, and 7 KB for each Mbps up to 256 MiB, which is by estimate two hours of a full site's records. A scheduler holds 4 MiB. Each reserve is at most a sixteenth of the disk.

Limits: the file system must support `fallocate`, as ext4, XFS and tmpfs do. Once a reserve is used up, or another process has taken its freed space in the milliseconds of a write, records are in memory only.

`AuditLogTest.EntryAfterAPartialLineIsReadable` and `EntryThatCouldNotBeWrittenIsReturnedAndWrittenLater` show it. The
script passes. `test_full_disk.py` shows the restarts.
