# One past bad token made a healthy cluster fail `preflight`.

Status: fixed. Area: Operation.

**Found by** a tester. After one `wrong_key` denial, a revoked player of a cluster without viewers caused "No viewer has a token that the edges accept".

**Cause.** The check read the lifetime counters `edge_denied_*_total`.

**Fix.** It reads the new gauge `edge_clients_misconfigured`, which covers the last 15 s.

**Cost.** Edges of 0.4.0 lack the gauge, so their denials are only a warning.

**Test.** `PastDenialOfAWrongKeyIsNotCritical`. `FailsIfEveryTokenIsRefused` now sets the gauge.
