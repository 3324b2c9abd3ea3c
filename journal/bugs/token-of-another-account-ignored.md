# A running player ignored the token of another account

Status: fixed. Area: Access.

A code review found it, and a model tester showed it on a revoked page (web 5). Servers ignore a renewal with another `sub`, so the
player kept the old account's limit and revocation. A stopped player ignored every token.

The player now compares `sub`, leaves its session, and joins as the new account, also after a final denial. Changing the id on the
open channel was no option, since leases, receipts and the admission belong to the account. A new token of the same account does not
undo a final denial: a page renews by itself, and an excess stream would return each time.

The new session may start at a keyframe that the old one has played, so output resumes at the first keyframe after that. The cost of
a change is that gap, and a new admission.

`ViewerAccessTest.TokenOfAnotherAccountStartsASessionOfThatAccount` shows it.
