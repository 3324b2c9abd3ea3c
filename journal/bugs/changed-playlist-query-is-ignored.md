# If a multivariant playlist changes only its playlists' query, the stream can stay stopped.

Status: fixed. Area: CMAF.

**Found by** a tester. The source replaces `video.m3u8?pipeline=0` with `?pipeline=1`, as after a failover. The old URL answers with status 503, or
with its last playlist and status 200. After 20 s the origin still polls the old URL, and reports a stall. It follows if the old URL gets status 404.
Release 0.4.0 did not have this bug; it came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `keeps_session` in `hls_follower.cpp` keeps the old query until `PlaylistFollower::is_refused`, which counts only status 4xx and no answer.

**Fix.** The origin also takes the new query when a playlist has not advanced for two target durations and 2 s, whatever its status. A source with a
session for each request therefore counts as restarted when it stalls that long.

**Tests.** `SessionIsReplacedIfItsPlaylistStalls` and `test_origin_follows_a_playlist_to_its_new_query`.
