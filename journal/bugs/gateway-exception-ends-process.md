# An exception while the gateway advanced a waiting request ended the process.

Status: fixed. Area: CMAF.

**Found by** a tester's reading of 0.4.0. No input is known to cause one; a failed start of the CDN thread would.

**Cause.** Only the first handling of a request was inside a `try`. Later steps run in posted tasks and in libcurl's callbacks, and the library's
server had no handler at all.

**Fix.** `Gateway::advance_request`, `CdnExchange` and the library's server each fail the one response.

**Test.** `GatewayTest.ExceptionFailsOnlyItsRequest`.
