# `cdn_max_bitrate_kbps` blocked all other CDN requests, and failed a healthy CDN.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. Behind one segment, playlists and audio took 8 s, and the gateway changed to the backup CDN.

**Cause.** The limit slept on the only CDN thread.

**Fix.** Each transfer pauses by itself, and they take turns block by block. Manifests and licences have no limit. Audio now takes 0.2 s.

**Test.** `test_rate_limit_of_a_segment_delays_no_manifest`.
