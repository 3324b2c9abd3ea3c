# A backup that had reconnected got the primary's codec headers.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. All 295 pictures were wrong, and nothing was logged.

**Cause.** The scanner kept the previous sender's parameter sets, on which a lone encoder's reconnection relied.

**Fix.** They are cleared at each takeover. `CodecHeaderCache` keeps those of 32 connections, and selects by the IP address, the time base,
and whether the connection has ended. A backup that shares the primary's timestamps, and whose own headers never arrived, still gets
the primary's: it looks like a second path from one encoder.

**Test.** `SenderSelectionTest.ASenderWithoutCodecHeadersGetsOnlyThoseOfItsOwnEncoder`.
