# During the CDN feed, HLS clients get another audio language.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). The CDN listed German before English, and the English rendition had the German audio.

**Cause.** The feed took the playlist's order, and wrote no languages.

**Fix.** `select_cdn_variant` matches each audio entry of the PMT by language, role and codec. The feed refuses a CDN that lacks one.

**Test.** `test_open_gops_keep_the_programs_pids_codec_and_languages`.
