# A token that no longer listed a stream extended the lease of that stream.

Status: fixed. Area: Access.

**Found by** a model tester, who saw such a viewer play on, and found the extension by reading.

**Cause.** `ChannelServer::renew_access` took `access_expiry` from any valid token of the account, so access lasted as long as
the match. `authorize_viewer` did the same when such a token opened the channel and an update carried the lease.

**Fix.** Both keep the lease's expiry. The token does not interrupt playback, just as an expired one does not: a viewer could
avoid that by withholding it.

**Test.** `ChannelTest.TokenForOtherStreamsDoesNotExtendALease`.
