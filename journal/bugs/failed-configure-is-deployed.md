# `deploy` copied the invalid file that a failed `configure` had left

Status: fixed. Area: Operation.

A model tester found it (`failed_configure_is_deployed.py`). The running origin was unaffected, and could not restart
after a crash.

Files are validated where they lie, because they name certificates beside them. Validating a temporary copy would put
its paths into the errors, so `configure` instead leaves the file `configure-incomplete` until it has succeeded, and
`deploy` refuses while it exists. The file also remembers that the sites have changed, since a second run used to omit
the advice to run `set-sites`.

`test_failed_configure_is_not_deployed_and_its_advice_is_kept` shows it.
