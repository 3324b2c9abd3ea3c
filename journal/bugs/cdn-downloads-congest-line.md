# On a line below twice the stream's rate, CDN downloads and skips sustained each other.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. On a line of 1.55 times the rate, 40% of the chunks were skipped for good, and the client was 30 s behind after 70 s.

**Cause.** A player starts three segments behind the live edge. Those came from the CDN beside the stream, which caused skips, and each skip another download.

**Fix.** [The player leaves the stream](../one-stream-per-line.md) until its client has caught up.

**Test.** `SubscriptionPolicyTest`, `RolloutTest.SuspendedPlayerLeavesAndReturnsWithoutASkip`, and the [table](../cdn-fallback-table.md).
