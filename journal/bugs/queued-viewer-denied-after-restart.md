# A queued viewer whose token had expired was denied after a rolling restart

Status: fixed. Area: Access.

A model tester found it (access 11, `queued_viewer_denied_after_rolling_restart.py`). Only the open channel held a queued viewer's
access.

Each status to a waiting viewer now has a lease for [that match](expired-token-plays-next-match-from-fog.md) that proves no admission,
unless its token lasts longer. The player presents it only after its token is refused. Presenting it first would have let a kickoff's
whole queue bypass the deferral of key exchanges, from which leases are exempt.

The cost is 84 bytes in each such status, and one counted denial for each reconnection. Released players ignore the lease.

`ViewerAccessTest.QueuedViewerOutlastsItsTokenAndARestartButNotTheMatch` shows it. The script passes.
