# The CDN feed selects an audio-only variant.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). If each variant with video exceeded the rate limit, clients had no picture.

**Cause.** The selection compared only the rates.

**Fix.** Only variants that can replace the program's video and audio are compared.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
