# `required_claim = "sub"` with the value `smith` admitted the account `john smith`.

Status: fixed. Area: Access.

**Found by** a tester, at a household's gateway.

**Cause.** Every text claim was split into words, as OAuth's `scope` is.

**Fix.** `sub` is compared as a whole.

**Test.** `RequiredSubjectIsComparedAsAWhole`.
