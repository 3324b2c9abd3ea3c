# The CDN feed of H.264 with open GOPs in fMP4 is corrupt.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). No frame of 14 s was intact.

**Cause.** FFmpeg inserts the SPS and PPS only before IDR pictures, so clients decoded with those of the stream.

**Fix.** The feed inserts them before each other keyframe, as the RTMP input does, and omits the leading pictures of its first GOP. 349 frames of 14 s are intact.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
