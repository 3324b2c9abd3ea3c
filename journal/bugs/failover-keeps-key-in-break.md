# After a failover just after `end-match`, the key of the match sealed the break.

Status: fixed. Area: Delivery.

**Found by** the simulator, as `expired_account_got_key` in schedule 100126567. Seven tries on real processes did not show it.

**Cause.** The leader writes the span of the break before the next chunk changes the key, so two spans named one key. The successor lacked the
request, started at serial 0, and took the key for that of the later span.

**Fix.** A key belongs to the span of the last chunk that it sealed (`IndexWriter::find_inherited_span`), and the serial continues from the index.
`IndexWriter` asserts both. The first version forgot the match of every key that the last inherited chunk did not have. Terms that commit nothing then
advanced the id without a bound, which five tests of the origin showed.

**Test.** `StandbyKeyTest.KeyOfAMatchSealsNoChunkOfABreakThatStartsWithoutInput`,
`MatchSerialTest.OriginWithoutItsControlsContinuesTheSerialOfTheIndex`, and the checker's `key_crosses_match_boundary`.
