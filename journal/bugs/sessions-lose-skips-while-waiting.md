# `sessions` lost about 80% of the skips of a viewer who waited for readmission

Status: fixed. Area: Accounting.

A model tester found it (fleet 9, `sessions_lose_skips_while_waiting.py`): 37 to 47 of 214 skips were recorded.

A waiting player is at home on all its edges, and gives its new counts to whichever it updates next. All but the first
edge discarded the update, so that the wait would be listed once. They now record an update that has counts. Changing
the player to report only to the first edge would not have helped released players.

`SessionStoreTest.RecordsTheSkipsOfAPlayerThatAlsoWaitsElsewhere` shows it. The script passes.
