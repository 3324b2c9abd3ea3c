# A backup that shared the primary's timestamps got the primary's codec headers.

Status: fixed. Area: Ingest and players.

**Found by** a code review: K5, the remainder of [an earlier bug](reconnected-backup-gets-primary-headers.md). It gives wrong pictures after a takeover.

**Cause.** A common time base counted as proof that two addresses were two paths from one encoder.

**Fix.** The proof is now a common frame. Each sender keeps the hashes of its last 128 video PES packets of at least 512 bytes, timestamps included.
Smaller ones can be equal in two encoders.

**Cost.** The origin hashes the video of each sender. An encoder that sends its headers only once, and reconnects from another address without any overlap, gets none.
Its input cannot be told from that of a backup. The origin logs what is missing.

**Test.** `SenderSelectionTest.AnotherAddressGetsCodecHeadersOnlyIfItSendsTheSameFrames`.
