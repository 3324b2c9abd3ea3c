# If each playlist signed its URIs anew, a client behind the live edge got no segment from fogrelay.

Status: fixed. Area: CMAF.

**Found by** a tester.

**Cause.** An object's name was the URI of the first playlist that listed it.

**Fix.** The origin publishes each later URI as an alias. See [cmaf-long-sources](../cmaf-long-sources.md).

**Tests.** `HlsSourceTest.SegmentIsServedUnderEachSignatureThatAPlaylistHad`.
