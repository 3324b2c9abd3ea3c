# A fog node whose disk was full during a rotation never stored its renewed token

Status: fixed. Area: Operation.

A model tester found it (fleet 22, `full_disk_loses_renewed_token.py`). The write was tried once, on another thread. It
is now repeated every second until it succeeds, and once more at a stop. `IdentityStoreTest.RepeatsAFailedWrite` shows
it. The script passes.
