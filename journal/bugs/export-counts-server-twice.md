# An export counted one server twice if an admin address led to the wrong server

Status: fixed. Area: Accounting.

A model tester found it (fleet 14, `export_counts_one_server_twice.py`): the nodes of one site got twice their bytes,
with exit status 0.

`/deliveries` and `/boxes` name no server. `fogrelay fleet` now first fetches each status, which does, and treats a
wrong name as a server that does not answer. A name in the document would save that request, but released servers would
not be checked.

`test_export_refuses_an_address_that_leads_to_another_server` fails without the fix. The script passes.
