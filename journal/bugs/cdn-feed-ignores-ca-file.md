# The CDN feed ignores `cdn_ca_file`.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). It showed in the code: a CDN with a private certificate authority could not be read.

**Cause.** The path was not passed to FFmpeg.

**Fix.** Each request has it as `ca_file`.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
