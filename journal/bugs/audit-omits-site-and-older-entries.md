# `fogrelay audit` named no drained site, and read only the last 512 KiB of each log

Status: fixed. Area: Operation.

A model tester found the first (operator 12, `audit_omits_drained_site.py`), and a code review the second (K27). A drain
has no argument, and the command removed the server's name to merge the lines.

The command now adds the site of the server that logged a drain, which also works for old entries. It reads each log in
pages from the end. Entries that are added meanwhile make pages overlap, and leave no gap. All pages share one request
id, and so one line.

Cost: a full log takes 128 requests. Servers of earlier releases still return only their last 512 KiB.

`test_concurrent_drains_leave_a_ready_site_and_are_audited` and `AuditLogTest.PagesHaveEachEntryOfAllFilesOnce` show it.
The script passes.
