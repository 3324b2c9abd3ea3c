# A home gateway counts a device's closed requests toward its limit of 12 responses.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. The gateway's `cdn_url` accepts requests and sends nothing. A device requests a segment from before the join 12 times
in turn, each with a timeout of 1 s. It then has no connection, but gets status 429 for 8 s, also for stored segments. Three attempts cause no
refusal.

**Cause.** `DeviceResponder` counts until its destruction, and the HTTP server does not detect that the client of a waiting request has closed the
connection.

**Fix.** A response whose client has closed the connection no longer counts toward the 12. Its CDN request still runs until its timeout, so that a
silent CDN is recognized, and a device may have 64 in all.

**Test.** `test_closed_requests_do_not_count_toward_a_devices_limit`.
