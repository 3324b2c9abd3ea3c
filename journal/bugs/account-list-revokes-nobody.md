# `revoke-accounts` confirmed the names of a list with CRLF, and revoked nobody.

Status: fixed. Area: Access.

**Found by** a tester who followed the manual, with `xargs`. A byte order mark, a trailing space, quotes and `a,b` did the same.

**Cause.** Any text is a valid account, so servers revoked `user-4711\r`.

**Fix.** `revoke-accounts` and `restore-accounts` refuse the whole list, and name the character. So do the commands that take ids or
operators; `restore-operator` had checked nothing. Removing the characters was rejected: a subject such as `cn=a,dc=b` would then
revoke another account. `--literal` sends such a name unchanged. A name in brackets may have separators, because an earlier fix made it literal.

**Cost.** A subject with a comma, a semicolon or a quotation mark needs that option.

**Tests.** `ListEntryTest` and `test_list_with_remnants_of_its_format_changes_nothing`.
