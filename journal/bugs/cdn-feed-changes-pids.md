# A reader of `/stream.ts` stops at the CDN feed unless the encoder uses the PIDs from 256 on.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). With the PIDs 481 and 482, FFmpeg decoded no frame of the CDN.

**Cause.** The feed's muxer had fixed PIDs.

**Fix.** It uses the program number and the PIDs of the played PMT. Before the first chunk those are unknown, so there is no feed.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
