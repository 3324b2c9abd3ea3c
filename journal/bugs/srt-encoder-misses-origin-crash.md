# After a crash of a lone origin, an SRT encoder sends to the dead connection for 5 s.

Status: open. Area: Ingest and players.

**Found by** a tester. The origin was active again within 1 s, but about 5 s of video were lost. A clean shutdown closes the connection, and three origins hide the fault.

**Cause.** libsrt ignores packets for an unknown socket, and ICMP errors. So the encoder notices only by its `SRTO_PEERIDLETIMEO`, 5 s by default, which the handshake does not negotiate.

**Why it stays.** No code was written. The restarted origin could send a shutdown packet, but that must carry the encoder's socket id.

| Source of that id | Verdict |
|---|---|
| The encoder's further packets | They carry only the old origin's id |
| libsrt 1.5.1 | No socket option or callback returns it |
| The handshake, read by a UDP relay in front of libsrt, and stored on disk | It should work. It costs two more system calls for each packet, and libsrt would see every caller as local, which `trusts_local_encoder` relies on |

An encoder that can set `peeridletimeo` notices sooner.

**Test.** `test_srt_encoder_notices_a_restart_after_a_crash`, expected to fail.
