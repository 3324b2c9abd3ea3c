# The checker attributed a departed viewer's delayed subscription to the next viewer on that node.

Status: fixed. Area: Tests.

**Found by** the simulator: 25 reports of `join_took_withdrawn_room` in schedule 13000001.

**Cause.** The checker assigned a grant to the session that ran half an RTT before the server read the request. A player subscribed
by 9.61 s and left at 9.74 s. The fog node had a CPU limit, and read and shed the subscriptions at 9.91 s. The next viewer, who
was not admitted until 33 s, therefore seemed to lack those stripes.

**Fix.** A session has no ticket before its admission, so an earlier subscription belongs to its predecessor. A delayed
subscription that follows the admission still counts for the new session.

**Test.** `WithdrawalTest.ASubscriptionThatPrecedesTheAdmissionBelongsToThePreviousSession`, with a violation beside the accepted case.
