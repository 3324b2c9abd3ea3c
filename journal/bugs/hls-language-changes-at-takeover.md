# After a takeover, the HLS playlist of one language had another language.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. The backup's PMT listed the languages in another order.

**Cause.** `Timeline` numbered the audio tracks by the current PMT.

**Fix.** A language keeps its index in the players. The packager [puts the language in the name](packager-language-follows-pmt-order.md).

**Test.** `test_hls_languages_keep_their_playlists_if_the_pmt_reorders_them`.
