# A scheduler that restarts just after a short key rotation refuses the open receipts.

Status: fixed. Area: Accounting.

**Found by** a model tester, with the kernel's count of stripe bytes. All schedulers were killed at the end of `rotate --overlap-s 5`.
`fleet export` had 47 to 86% of a 40 s run's fog bytes, in four runs. It had 99.3 to 99.6% with only the rotation, with only the
restarts, and in two runs with the default overlap of 30 s.

**Cause.** `ReceiptKeys` accepts a retired generation for 2 more minutes, but holds it only in memory. Players renew their key every 20 s, and
fog nodes submit every 15 s, so the default overlap leaves few receipts under the old key. By reading, a scheduler that is down for a
whole rotation refuses the receipts that its nodes held, with any overlap.

**Fix.** The scheduler's checkpoint has the oldest generation that it still accepts. After a start it accepts the generations from that one on,
and the retired ones for 2 minutes. A generation that has expired stays so. The plan was to store the time of the retirement, but a scheduler
that is down for 2 minutes would then still refuse receipts that nodes hold for 10. In the key ring, that time would also depend on the operator's clock.

| All servers stop at the end of the rotation; one run each | Before | After |
|---|---|---|
| Killed | 59.7% | 99.4% |
| Power loss | 76.2% | 99.4% |

**Limits.** A scheduler that was stopped during a rotation, or gets an older backup, accepts the retired secret for 2 minutes once, however late it
starts. One that has lost its disk, or has the checkpoint of an earlier release, accepts no retired generation.

**Wrong guess.** The first end-to-end test failed with the fix. It compared the credit with played bytes at 500 kbps, where credit was only 83% of them.
At the 4 Mbps of the neighbouring test it passes, and fails without the fix.

**Tests.** `RestartKeepsTheKeysOfAJustRetiredGeneration`, the two tests after it, and `test_scheduler_that_is_down_during_a_key_rotation_loses_no_credit`.
