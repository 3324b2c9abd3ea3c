# An app on the library got no CMAF video outside the rollout, or if it started in an outage.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. Its URL got status 503 after 25 s. With a packager in the cluster, it was redirected there, and got 404.

**Cause.** The library learned the format and the manifest's path only from a chunk.

**Fix.** `cdn_url` may be the manifest's URL. The entry point leads there once the viewer waits, or after 1 s without an admission. With only a host,
the source's paths below the secret path reach the CDN. The format comes from the catalog, and a CMAF stream uses no signed URL. The CDN also
takes over after 1 s of silence, as in `play`, and not after 3 s.

**Test.** `test_library_reaches_the_cdns_manifest_without_an_admission`.
