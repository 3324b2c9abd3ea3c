# Upgrading a released edge ended the running match for its viewers with expired tokens.

Status: fixed. Area: Access.

**Found by** a model tester. In a cluster's second match, an edge was rolled back to 93ab6606 and upgraded again, and 8 of 20
viewers got "The match has ended". An upgrade that spanned a `start-match` did the same.

**Cause.** A released edge issues leases without a serial, which counted as leases of the first match.

**Fix.** `authorize_viewer` judges such a lease by the released rule: it covers the running match if an edge accepted its token
after `start-match`. Leases with a serial still depend on no clock. The cost is that leases without one, including those of a
stream's first match, depend on the operator's clock: an error of N seconds misjudges the tokens last accepted within N seconds
of the start. A valid token is never refused for it.

**Test.** `ChannelTest.LeaseWithoutASerialCoversAMatchThatStartedBeforeItsTokenWasAccepted`.
