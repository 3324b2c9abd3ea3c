# A withdrawn login key stayed valid if the new key set had no usable key, or over 32.

Status: fixed. Area: Access.

**Found by** a tester, whose login service answered `{"keys": []}`.

**Cause.** The parser refused such a set, and the server treated that as an outage.

**Fix.** Every well-formed set replaces the previous one. An empty one denies all tokens, sets `login_keys_failing`, and is fetched every 5 s. The limit of 32 bounded
the CPU time of a token without `kid`, so it now applies to the keys that one token tries.

**Cost.** A login service that publishes an empty set by mistake stops new joins. Admitted viewers keep their leases.

**Tests.** `test_key_set_without_a_usable_key_withdraws_the_previous_keys` and `KeyIdSelectsAnyKeyOfALargeSet`.
