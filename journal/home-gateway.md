# A gateway for a home's screens

Older televisions and consoles run no player of ours, so each took a whole stream from a CDN. `fogrelay play --listen` could already
serve them, but to anyone who reached its port. The missing part was access control that needs nothing from a device but a URL.

## How a device proves its token

| Option | Verdict |
|---|---|
| A token in each URL's query | Every playlist and manifest would be rewritten for each device, with up to 4 KB for each part |
| A cookie | Many media players keep none |
| The token as the first path segment | Stateless, but a renewal changes the URL and restarts playback, and nothing counts devices |
| One redirect to a secret path, as in the library | Chosen. Relative URLs need no change, and the library's rewriting of CMAF manifests covers the others |

The library's rewriting did not suffice as it was. It only saw manifests from the store, because the library redirects to the CDN,
whereas this server streams the CDN's response. The shared `manifest_responder` therefore buffers a streamed manifest.

## What a device is

Counting tokens or secret paths bounds nothing, since any number of devices can share one. So a device is an address with a subject, and
its path works only from that address. Devices behind a further NAT share an address; the limit of 12 responses in progress bounds them.
20 devices then fit into the server's 256 connections. A device is removed for idleness only when another needs its slot, so a long
pause normally keeps the URL.

## The end of access

A check for each request would let one `/stream.ts` response outlive its token for ever. Each response is therefore tied to its device, and
is aborted with it. The gateway keeps the token and verifies it each second, which also follows a removed key. It keeps the token with the
later expiry, because a media player may reload its first URL, with the old token, after the app has renewed it.

## Keys

`LoginKeys` already reads the edges' `[viewer_tokens]`, and follows files and a JWKS URL. For a gateway it refuses a file that could sign,
and does not merely ignore that part, because the fault is that the secret is in the home at all.

The stream must be named. Learning the default stream's name from the catalog would leave a time in which a token's `streams` cannot be checked.

## Not done

The devices are invisible to the cluster, so their accounts' revocations and stream limits do not apply. Reporting them would need a wire
message that a modified box could omit. There is no TLS, because a box has no name for which a television would trust a certificate.
No real television was used: FFmpeg played all three MPEG-TS paths with frames equal to the source's, and a CMAF stream. The CPU cost was not measured.
