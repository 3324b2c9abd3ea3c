# `sessions` lacked the last skips of a player that exited during a change of transport

Status: fixed. Area: Accounting.

**Found by** a model tester. With large UDP packets and TCP blocked, viewers who quit after 4 skips had 0 in `sessions`.

**Cause.** The low path MTU made the player change to TCP, whose connections stayed in SYN-SENT. The leaving update needs an open
channel, and the player had given up its UDP channels, although they still carried small packets.

**Fix.** The player keeps its former home connection, and sends the leaving update there if it has no channel to a home edge. That
works until the edge's idle timeout of 7 s; later, [the counts are lost](counts-lost-with-home-edge.md). The retired connections
were no option: some have sent a close packet since they were copied, so an update would reuse a nonce.

**Test.** `PlaybackCountTest.PlayerThatExitsDuringATcpHandshakeReportsItsSkips`.
