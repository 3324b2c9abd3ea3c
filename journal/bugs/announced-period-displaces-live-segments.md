# A period that an MPD announces early displaces live segments.

Status: fixed. Area: CMAF.

**Found by** a tester. An MPD with a `SegmentTimeline` adds an advertisement's period 30 s before its start, with all 15 segments of 2 s, which the
server already has. With 464 kbit/s of media and `--mean-rate-kbps 700`, the origin downloads all of them at once, and discards live segments as a
backlog. The gateway answers those with status 404. Release 0.4.0 does not have this bug; it came with [the rules of
evidence](../cmaf-source-evidence.md).

**Cause.** `is_request_due` in `representation_follower.cpp` takes a listed segment for due, whatever its time.

**Fix.** The segments of a [prepared period](../dash-periods.md#prepared-periods) are due at their availability time. The source's description names the
renditions of the period in progress, where it used to name those of the last one.

**What remains.** Uploads are passed on at once, because they expire after 60 s.

**Tests.** `PreparedPeriodTest`.
