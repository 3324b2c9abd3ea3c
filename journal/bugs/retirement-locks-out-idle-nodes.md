# Retiring the fog tokens locked out idle nodes that had failed to fetch a site list.

Status: fixed. Area: Operation.

**Found by** a model tester (`retirement_locks_out_idle_nodes.py`). `rotate` exited with 0, and no node had renewed its token.

**Cause.** One flag stood for an outdated token and an outdated site list. Failed attempts for the list had raised the backoff beyond the 45 s that a rotation waits.

**Fix.** A check-in's reply identifies the current token and list, and a change restarts the backoff. Nodes of 0.4.0 ignore the field.

**Test.** `NewTokenEndsTheBackoffOfAnUnavailableSiteList`.
