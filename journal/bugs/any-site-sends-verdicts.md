# Any site could keep any account out of any edge with a forged verdict.

Status: fixed. Area: Access.

**Found by** a code review of what a stolen site can do.

**Cause.** An edge obeyed every reply that was sealed under the cluster secret and echoed a recent time of its clock, which every scheduler learns. The verdict
`too_many_starts` needs only the account's id, which derives from its name.

**Fix.** A verdict counts only for a claim that went to that scheduler in the last 3 s, and so needs the stream's random player id. The messages are unchanged. A random offset in
the echoed time was built too, and removed: it enlarged each report, and protected nothing more than the player id does. False claims [remain](../stolen-site.md).

**Test.** `VerdictCountsOnlyFromTheSchedulerThatGotItsClaim`.
