# With the loader, hls.js 1.5 and dash.js 4.7 showed no picture, not even from the CDN.

Status: fixed. Area: CMAF.

**Found by** a model tester, on 0.4.0.

**Cause.** hls.js up to 1.5 always passes `onProgress`, so the loader gave `onSuccess` no bytes. Before 1.4 it has no `loadPolicy`. The loaders of
dash.js 4 have another interface. Shaka Player 4.3 played, but gives HLS videos no id, so the loader could not select one.

**Fix.** The loader is progressive only with the option `progressive`, dash_version4.js converts the requests, and Shaka Player's variants are also
found by their bandwidth. With another major version the gateway leaves the player alone, and its state `failed` names the version. The hls.js loader
now also obeys `maxTimeToFirstByteMs`, limits the bitrate only once it has the levels, and Shaka Player's takes status 202 as a failure.

**Test.** `test_earlier_release_plays_the_delivered_rendition` and `test_unsupported_release_plays_from_the_cdn_and_is_named`.
