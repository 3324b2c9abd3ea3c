# `status` and `fleet export` silently omitted a site that the operator file lacked

Status: fixed. Area: Operation.

A model tester found it (operator 17, `old_operator_file_gives_partial_totals.py`). No command compared the file with
the servers' site list.

Each status now has the ids and the version of that list. `status` reports a problem for the sites of the newest list
that the file lacks. `fleet`, `audit`, `sessions` and the controls name them, and exit with 1. The commands cannot ask
those sites instead, because no server knows the admin addresses.

Cost: about 1 KB in each status at 300 sites. While a site is being removed, the new file makes those commands exit with
1 until `set-sites` has run.

`test_commands_report_an_operator_file_that_lacks_a_site` shows it. The script passes.
