# Edges that carry a stream only together admit nobody.

Status: open. Area: Delivery.

**Found by** a code review. Four edges of 4 Mbps without fog nodes admit no viewer of a 4 Mbps stream.

**Cause.** One edge decides each admission, and none has room for a whole stream.

**Fix.** None was attempted.

**Test.** `OpenPlayerBugTest.EdgesThatCarryAStreamOnlyTogetherAdmitAViewer` is expected to fail.
