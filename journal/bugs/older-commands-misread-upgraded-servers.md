# The commands of 0.4.0 misread upgraded servers and their files.

Status: open. Area: Operations.

**Found by** a tester of a cluster with both releases.

- While some edges are upgraded, a dashboard or `status` of 0.4.0 shows the critical "Controls differ", and the incident stays in the report. The new `status` shows none. The cause was not traced.
- After a rollback without the backup, `fleet export --by box` of 0.4.0 has the row `0,(unknown),0`, which is the [last row of each file](../delivery-files.md#the-file). No sum changes.

No fix was tried, and there is no test.
