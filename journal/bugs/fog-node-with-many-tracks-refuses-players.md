# A fog node with over 25 fed tracks refused players, and above 40 requested no repair.

Status: fixed. Area: Delivery.

**Found by** a model tester, from the code.

**Cause.** A status lists 24 fed tracks and 12 further ones in turn, and the node took an unlisted fed track for a stopped one. The 40 repair requests of a message were divided by the
number of tracks, which gave 0. An update that resumed 90 tracks exceeded a datagram.

**Fix.** `FeedStatus::omits_fed_tracks` supplies the missing fact. Each track may request one repair, and `shorten_message` omits requests in turn until the update fits.

**Tests.** `DatagramLimitTest.FogNodesServeAllTracksOfTheLargestCatalogAtOnce`, `MessageLimitsTest.LargestFeedUpdateKeepsAllTracks`.
