# After a pause of 5 s, a raised viewer excludes a healthy fog node

Status: fixed. Area: Delivery.

**Found by** a [review of the code](check-counts-renewals-of-expired-subscription.md) (K137).

**Cause.** A node ends a revocable subscription after 5 s of silence. After a change of track it cannot authenticate the repeated ticket, so
it did not answer, and the player took it for silent.

**Fix.** The player drops a revocable source to which it has itself sent nothing for that long.

**Test.** `PausedViewerTest.RaisedViewerExcludesNoHealthyFogNodeAfterAPause`.
