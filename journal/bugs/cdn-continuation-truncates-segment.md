# A segment that continued from the CDN was truncated, and ended as a complete response.

Status: fixed. Area: CMAF.

**Found by** a tester, with `Range: bytes=0-`, as FFmpeg sends it. The response had status 200, and 80,000 to 280,000 of 400,000 bytes.

**Cause.** The continuation forwarded the range and accepted any 206. A CDN may answer the range of a growing object with the bytes that exist.

**Fix.** In the gateway and the loaders, a response that began from the store continues from the whole object, and omits the bytes before its offset. A page
cannot read another host's `Content-Range`, so checking that header was no option. A response that began from a CDN continues only from one with the same status and range.

**The same kind elsewhere.** A client of HTTP/1.0, such as nginx by default, took an aborted response for a complete one; it now gets a reset. A rewritten
manifest kept the CDN's `Content-Range`; it is now requested whole. An exception in the gateway ended the process, and the CDN's thread could close a connection.

**Tests.** `test_open_range_continues_to_the_end_of_a_growing_segment`, `test_response_continues_only_from_a_cdn_with_the_same_bytes`,
`HttpServerTest.AbortedResponseResetsAConnectionWithoutTheChunkedCoding`, `ExceptionOfTheInterceptorFailsOnlyItsRequest`.
