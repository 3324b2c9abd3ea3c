# Behind a home gateway, a revoked account played until its token expired.

Status: fixed. Area: Access.

**Found by** a code review. The manual stated it as a limit.

**Cause.** The cluster saw only the box's token.

**Fix.** Every 5 s, the box opens a channel to a scheduler with the token of each of its devices' accounts, and removes the devices if the
answer is `revoked account`. That needs no new message, so it works with servers of 0.4.0. Sending the list of revocations to boxes was
rejected: its ids derive from the cluster secret, and it would tell every home who is revoked. One open channel for each account would be
faster, but a server allows one channel per address.

**Cost.** One handshake per account in 5 s. A box that reaches no scheduler over UDP keeps serving, so that an outage stops no television.

**Test.** `test_revocation_removes_only_the_devices_of_its_account`.
