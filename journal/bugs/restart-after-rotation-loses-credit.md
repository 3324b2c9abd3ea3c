# A scheduler that restarts just after a short key rotation refuses the open receipts.

Status: open. Area: Accounting.

**Found by** a model tester, with the kernel's count of stripe bytes. All schedulers were killed at the end of `rotate --overlap-s 5`.
`fleet export` had 47 to 86% of a 40 s run's fog bytes, in four runs. It had 99.3 to 99.6% with only the rotation, with only the
restarts, and in two runs with the default overlap of 30 s.

**Cause.** `ReceiptKeys` accepts a retired generation for 2 more minutes, but holds it only in memory. Players renew their key every 20 s, and
fog nodes submit every 15 s, so the default overlap leaves few receipts under the old key. By reading, a scheduler that is down for a
whole rotation refuses the receipts that its nodes held, with any overlap.

**Fix.** None yet. Accepting the last retired generation after every start would let a stolen key count again, so the scheduler must store
the time of the retirement.

**Test.** `OpenBugARestartKeepsTheKeysOfAJustRetiredGeneration`.
