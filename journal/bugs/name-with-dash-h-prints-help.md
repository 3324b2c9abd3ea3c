# A name that started with `-h` made `revoke-accounts` print its help and exit with 0.

Status: fixed. Area: Access.

**Found by** a tester, with base64url subjects, of which 1 in 4,096 starts so. No account of the list was revoked.

**Cause.** CLI11 reads `-hK2v` as the flag `-h` and further flags, and a request for help precedes all errors.

**Fix.** In every command, only a whole argument requests help. Otherwise the exit status is 2, and the message names `--`. Refusing such
arguments before the parse would have broken `--subject -hK2v`.

**Test.** `OnlyAWholeArgumentRequestsHelp`.
