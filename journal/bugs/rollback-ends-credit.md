# After a rollback of the sites, the running subscriptions of new players earned no credit.

Status: fixed. Area: Accounting.

**Found by** a model tester (`rollback_ends_credit.py`): 18% of the delivered bytes were credited. A regression of
[credit-lost-when-node-changes-scheduler](credit-lost-when-node-changes-scheduler.md).

**Cause.** A player used only `CreditRequest` for a grant with a `cluster_receipt`. A released scheduler ignores that message.

**Fix.** If a scheduler answers a handshake, but none of the next two requests, the player reports further bytes with the
issuer's receipt, for the nodes that this scheduler granted and still has. A `CreditReply` or a grant with a
`cluster_receipt` ends that. Silence alone does not start it, because those reports are not repeated, and an outage would
lose them. Each byte goes with one receipt: with both, a second upgrade would count it twice.

The cost: the open request is lost, since the previous process may have counted it. As in the released version, a node
that has left the issuer earns nothing at another released scheduler.

The tester's case then gave 91%. The unit test failed at first: an old request is repeated only every 4 s, so two
unanswered ones took a second report interval. A handshake now repeats the open requests at once.

**Test.** `CreditTest.UsesOnlyTheIssuerReceiptWhileTheSchedulerIgnoresRequests`.
