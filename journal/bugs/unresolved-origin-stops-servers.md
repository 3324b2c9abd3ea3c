# No server started while the name of one of three origins had no address.

Status: fixed. Area: Operation.

**Found by** a model tester.

**Cause.** `origins` was resolved as a whole, and one failure was a configuration error. `fetch` failed too.

**Fix.** Such a name gets a placeholder with port 0, to which the event loop sends nothing. The thread that follows `origins` looks it up every 5 s, and replaces it like a moved origin.
It remains an error if no name resolves, if an origin's own name does not, or if a running server is given a new name without an address.

**Tests.** `test_edge_starts_while_the_name_of_one_origin_has_no_address`.
