# `revoke-accounts` refused the documented 10,000 accounts if they were UUIDs

Status: fixed. Area: Operation.

Two model testers found it (access 14, `revocation_of_10000_accounts_refused.py`; platform 8,
`revoking_10000_accounts_fails.py`). Servers accept 256 KiB, which was sized for ids.

The command now sends the names in requests of up to 200 KiB. A higher limit would only have moved the failure to longer
names, and would not work with servers of earlier releases. Large requests also go to fewer servers at once, so that 600
of them do not exceed each other's timeout on the operator's link; that part is by calculation.

Cost: such a command has several audit lines, and can fail after its first request. Repeating it is harmless.

`test_one_command_revokes_the_limit_of_accounts_and_the_audit_has_all` shows it. Both scripts pass.
