# If a multivariant playlist changes only its playlists' query, the stream can stay stopped.

Status: open. Area: CMAF.

**Found by** a tester. The source replaces `video.m3u8?pipeline=0` with `?pipeline=1`, as after a failover. The old URL answers with status 503, or
with its last playlist and status 200. After 20 s the origin still polls the old URL, and reports a stall. It follows if the old URL gets status 404.
Release 0.4.0 does not have this bug; it came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `keeps_session` in `hls_follower.cpp` keeps the old query until `PlaylistFollower::is_refused`, which counts only status 4xx and no answer.

**Suggested fix,** not attempted. Also take the new query after a status 3xx or 5xx, and after a stall.

**Test.** `test_origin_follows_a_playlist_to_its_new_query` is expected to fail.
