# A player that is revoked while its stream has no chunks keeps playing from the CDN.

Status: fixed. Area: Access.

**Found by** a tester of [the CDN feed](../cdn-feed.md). 25 s after the revocation, `/stream.ts` still had the CDN's video, and new clients were redirected.

**Cause.** `ViewerMessages` kept the silence as a cause, and offered the public URLs for it regardless of the denial.

**Fix.** A denial withdraws those URLs, and a suspension no longer replaces the denial.

**Test.** `CdnOfferTest.DenialDuringASilenceWithdrawsThePublicUrls`.
