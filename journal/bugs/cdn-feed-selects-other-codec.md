# The CDN feed selects an HEVC variant for clients that play H.264.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). FFmpeg decoded no frame of `/stream.ts`.

**Cause.** The selection compared only the rates.

**Fix.** A variant must have the stream's codecs.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
