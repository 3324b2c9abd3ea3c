# A valid account was stopped as revoked

Status: fixed. Area: Access.

A model tester found it (access 16, `valid_account_stopped_as_revoked.py`): 36 of 150 players stopped at their admission. A second
edge's channel still held the denial of the previous account's token.

A token of another account now [starts a new session](token-of-another-account-ignored.md). A final denial also counts only if its
handshake began after the admission, which covers an account that has just been restored. A player that is revoked at the moment of
its admission stops at its next handshake, about a second later.

`ViewerAccessTest.EarlierDenialsDoNotStopAnAdmittedPlayer` shows it. The script passes: 0 of 150.
