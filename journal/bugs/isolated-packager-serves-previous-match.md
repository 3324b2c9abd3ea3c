# A packager that was cut off between two matches served the previous match with 200.

Status: fixed. Area: Page and packager.

**Found by** a model tester. After `end-match` the primary packager lost the origin, and `start-match` followed. nginx
never failed over, and a waiting page showed 13 s of the previous match.

**Cause.** `PullServer` exempted an ended stream from the 502, although a stalled packager cannot know that the match is
still ended. A packager that missed the whole break also kept its playlists, because it compared only the flag `ended`.

**Fix.** A stalled packager answers 502 to every request, held ones included. It serves only while an origin has recently
confirmed its controls, and it empties its playlists when the match's serial changes. nginx caches a playlist under its
signature, so a stale one cannot reach the next match. The cost: without origins, the last segments of an ended match are
available only from the cache.

**Test.** `test_stalled_packager_judges_neither_a_signature_nor_the_match`,
`LadderServiceTest.APackagerThatHasMissedTheBreakServesNothingFromBeforeTheStart` and
`GossipTest.OnlyTheMergedStateOfAnOriginIsAConfirmation`.
