# After a join in a break, the end of an advertisement ended another range.

Status: fixed. Area: Page and packager.

**Found by** a model tester. If each section started an advertisement before it ended the previous one, all had `DURATION=0.000`.

**Cause.** A splice in without a splice out of its event id ended the latest open range. That range's own splice in then did the same.

**Fix.** Between segmentation descriptors, this fallback requires the same type and another time.

**Cost.** None.

**Test.** `DateRangesTest.TheEndOfAMissedAdvertisementEndsNoOtherRange`.
