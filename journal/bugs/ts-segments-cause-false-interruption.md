# With an HLS source of MPEG-TS segments, the status reported an interruption while chunks played.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. It showed in 3 of 4 runs.

**Cause.** `ViewerMessages` parsed CMAF records as transport packets.

**Fix.** It checks the chunk's format.

**Test.** `ViewerMessagesTest.CmafRecordsAreNotParsedAsMpegTs`.
