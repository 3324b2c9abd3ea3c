# `revoke-accounts "[alice]"` revoked the account `alice`

Status: fixed. Area: Access.

A model tester found it (access 13, `bracketed_account_name_revokes_another_account.py`). CLI11 expands `[a,b]` into a
list for each option that takes several values, and has no switch for that.

`parse_command_line` appends a null character to such an argument, which no real argument can contain, and its validator
removes it. That covers every option, also `token viewer --stream`. It costs nothing.

`CommandLineTest.BracketsAreText` shows it. The script passes.
