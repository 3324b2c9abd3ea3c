# An origin discarded live input long after a pause, and published a stall's burst after a restart.

Status: fixed. Area: Origin.

**Found by** a code review: two of the three parts of K12.

**Cause.** A pause marked the next input as stale, however much later it arrived. After a restart, the shaper allowed
for an encoder above its declared rate by assuming four times that rate, which also made the backlog budget 4 s instead
of 1 s.

**Fix.** Only input within 0.2 s of a pause's end counts as having waited. After a restart, the budget uses the planning
rate, and the factor of four only decides whether the input is a burst. That state ends 0.2 s after the input stops
gaining, so an encoder at twice its rate loses nothing.

**Tests.** `InputShaperTest.LiveInputLongAfterAPauseIsNotDiscarded` and
`StallOfThreeSecondsThatBeganBeforeARestartIsDiscarded`.
