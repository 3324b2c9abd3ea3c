# A standby origin that had missed a boundary made `end-match` exit with 0 without a record.

Status: fixed. Area: Delivery.

**Found by** a test on real processes, before any release.

**Cause.** The command accepted the committed serial of any origin. On such a standby, the request changes nothing and looks committed.

**Fix.** Only the active origin's serial counts, or the higher of two origins' serials.

**Test.** `test_single_standby_confirms_no_match_command`.
