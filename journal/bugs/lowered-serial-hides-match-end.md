# After all servers had lost their state during a match, running players missed its end and logged the break as skips.

Status: fixed. Area: Delivery.

**Found by** the tests of [the match authority](../match-authority.md). Release 0.4.0 does the same.

**Cause.** The servers count the serials from 0 again, and a player's match covers all lower ones.

**Fix.** A signed break with a lower serial, in a later epoch than the match's first played chunk, can only follow such a loss. The log then continues under the serial before that break, and so do its
missed ranges from the first lowered span on. Earlier ranges keep the old serial, which their spans have.

| Option | Verdict |
|---|---|
| Take the lower serial at the first span that has it | An origin that gets its controls late raises the serial again, which would end the match |
| The servers learn the serial from the players' leases | A stolen site can forge a lease |
| **Take it at the first lower break** | Chosen |

**Limit.** Players of 0.4.0 still miss the end, and so does one that had played nothing of the match before the loss.

**Tests.** `PlaybackLogTest.BreakWithALowerSerialInALaterEpochEndsTheMatch` and `test_player_ends_a_match_whose_serial_the_servers_have_lost`.
