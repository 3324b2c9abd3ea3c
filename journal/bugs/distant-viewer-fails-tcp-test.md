# A distant viewer with throttled UDP leaves TCP although it plays there, and skips for minutes.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with UDP limited to half of the stream's rate. Four of five players at RTTs of 200 to 320 ms
returned to UDP after 4 s, and then skipped three quarters of the chunks.

**Cause.** The test of TCP fails if a chunk is skipped in the last 2 of its 4 s, and is repeated only after 4 minutes. On a long
path, the handshakes and slow start take so long that chunks of UDP's backlog are still skipped then.

**Fix.** If playback has recovered after 4 s, or 16 round trips if those take longer, the test continues until it has been unimpaired for long enough.

**What failed.** Adding eight round trips to every test let a viewer whose line is slow on both transports exceed the rate
limit of `SlowDownlinkTest`.

**Test.** `ThrottledUdpTest.DistantViewerStaysOnTcpAfterItsFirstSkips`. It passed without the fix until it modelled slow start.
