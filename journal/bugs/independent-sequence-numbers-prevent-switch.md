# Viewers could not switch between HLS variants with different media sequence numbers.

Status: fixed. Area: CMAF.

**Found by** a tester. RFC 8216 allows such numbers.

**Cause.** The sequence number was the switch point.

**Fix.** A playlist adopts the numbers of the highest video once both end at the same `EXT-X-PROGRAM-DATE-TIME`. Without dates, the numbers
must still be equal.

**Tests.** `HlsSourceTest.VariantsWithOtherSequenceNumbersHaveEqualSwitchPoints`.
