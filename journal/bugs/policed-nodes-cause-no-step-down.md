# If an ISP polices a third of the fog nodes, a third of the viewers skip.

Status: open. Area: Players.

**Found by** the first runs with `fog_policer`: 32%, 1% and 38% of 250 viewers skip, for up to 1.5 s.

**Probable cause.** A policed node has no queue, so it hands nobody over, and it still delivers some stripes, so it is not suspect.
Its players replace it only with their next report, up to 5 s later. They [step down](../step-down.md) only after lost sources.

**Failed attempt.** A source that fell silent again within 1.5 s of its return counted as lost for good. Seed 1 went from 30 to 5.6% skipping, and seed 3 from 7.7 to 43%.

**Test.** `test_viewers_step_down_without_a_skip[policed]`.
