# The independent check counted updates of an expired revocable subscription as renewals.

Status: fixed. Area: Tests.

**Found by** the independent check, part `browsers`, seed 84001: "138.37 s, fog-35: sends nothing to player-9", one
breach in 58,383 cases.

**How it showed.** The browser player-9 was paused from 132.889 to 137.889 s. Its subscription with session id 6 had
delivered since 127.80 s, and had been revocable throughout. The player declared it needed at 137.95 s, read its 45
queued stripes by 138.00 s, received no more, and left it at 140.99 s. All 20 subscriptions that were needed before the
pause resumed. The player skipped two chunks, at 137.97 and 138.00 s, and none later. From 138.4 to 146 s its delay was
at most 333 ms.

**Cause.** The decoder was wrong, and no promise was broken. By docs/promises.md, a server need not send to a player
that has been silent for 5 s, and only `bandwidth_not_kept` judges what it kept. By docs/protocol.md, a node then holds
a needed slot. `SubscriberTable::remove_expired` removes a revocable one, and sends no status. The decoder had no such
timeout, so it treated the subscription as still accepted.

**Fix.** If a subscription's last update declared it revocable, and the next comes 5 s or more later, the decoder stops
counting its renewals. The rule `check_fog_pushes` and the product are unchanged.

Discarding the subscription permanently would exempt too much: a node checks for expiry every 333 ms, so a subscription
can outlast a silence slightly above 5 s. Renewals therefore count again once the node answers `accepted`, or a stripe
arrives more than 1 s after the silence. An earlier stripe proves nothing, because a browser timestamps queued packets
when it reads them.

**Cost.** A node that keeps such a subscription, and stops sending within that second, is not reported by this rule.

**Not verified.** The run cannot be decoded again, because a browser's plaintext datagrams are not stored, and it was
not repeated. The figures come from its decoded record, which omits the times of revocable updates: the length of the
silence follows from the pause. The tests rebuild the packet sequence.

**A related finding, from the code and not changed.** A node normally answers `refused` when a player repeats the ticket
of an expired subscription, and that ends the renewals in the decoder too. This subscription began at 67.51 s, when the
player was on track 2, and had changed to track 0. The key depends on the ticket's original track, so after the expiry
`Registration::redeem_ticket` cannot authenticate the ticket, and the node does not answer. The player then waits for
`suspect_timeout` (2.5 s) before it leaves, and excludes the node as silent. It replaces the stripe meanwhile.

**Test.** In tests/tools/test_independent_rules.py, `test_only_a_revocable_subscription_expires_after_5_s_of_silence`
(a silence of 4.99 s, and a needed subscription after 5 or 6.5 s, remain breaches) and
`test_renewals_count_again_if_the_node_has_kept_a_revocable_subscription`.

With the correction, all four parts of the check passed with seed 84001 at `70b4fb0`. The expiry depends on timing, so that run may not have had the case.
