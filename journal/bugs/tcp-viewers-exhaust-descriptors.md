# TCP viewers took all descriptors of an edge.

Status: fixed. Area: Operation.

**Found by** a model tester, with a hard limit of 1,024 and 1,100 viewers without UDP. Controls timed out, and no state was stored.

**Cause.** `max_tcp_connections` ignored the process's limit. A packager's 8,192 connections did too.

**Fix.** `fit_connection_count` lowers both to leave a reserve, and logs the limit that would suffice.

**Tests.** `test_tcp_connections_leave_descriptors_for_the_admin_port`.
