# A loader for the second match joined the first stream, and reported `delivering`.

Status: fixed. Area: CMAF.

**Found by** a model tester who followed own-players.md with the second stream's manifest. The viewer downloaded the first match from fog nodes and
its own from the CDN.

**Cause.** The gateway did not notice that its player used none of the stream's objects.

**Fix.** If the player has requested another manifest, and then for 8 s neither the stream's manifest, nor one of its videos, nor any stored object,
the state is `interrupted` and names both paths. The viewer leaves the stream until the player requests one of those, or the app selects a stream.

**Limit.** Two matches with equal paths on different hosts look like one.

**Test.** `test_manifest_of_another_stream_is_reported_until_the_stream_changes`.
