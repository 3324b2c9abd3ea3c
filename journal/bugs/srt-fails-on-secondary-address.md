# An SRT listener on a wildcard address did not answer on a secondary address.

Status: fixed. Area: Ingest and players.

**Found by** a model tester.

**Cause.** libsrt 1.5.1 has no `IP_PKTINFO`, so its replies came from the primary address, and the caller ignored them.

**Fix.** If a family has several addresses, each gets its own socket beside the wildcard's. The list is read every second, for virtual addresses.

**Cost.** libsrt starts two threads for each further socket.

**Tests.** `test_srt_listener_answers_from_an_address_that_is_added_later`.
