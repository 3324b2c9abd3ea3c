# Viewers below a misaligned rendition freeze the admission limit for 60 s.

Status: open. Area: Delivery.

**Found by** a model tester. Half of 16 joins waited for 48 s beside new fog nodes, in 2 of 2 runs, and with 0.4.0 too.

**Cause.** By the code, `is_self_limited` knows only ceilings and exclusions, so a viewer that cannot switch counts as switching.

**Fix.** None was attempted. Such a viewer should count as limited.

**Test.** None.
