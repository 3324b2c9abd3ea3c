# The input that arrives during a failover is lost, although the standbys received it.

Status: open. Area: Origin.

**Found by** a model tester: the third part of K12. A leader that pauses for 0.6 s is replaced, and 0.5 s of input is
never published. A lone origin loses nothing in the same pause.

**Cause.** A standby discards its input, and a new epoch starts at the live position.

**Not attempted.** A standby would have to keep a second of input, and find in it where the last inherited chunk ends.
The origins' inputs share no offsets, so that takes a search for the chunk's payload. Players and packagers also treat
each epoch's start as a discontinuity. No published chunk is lost, and the manual states the gap.

**Test.** `OpenOriginBugTest.FailoverPublishesTheInputThatTheStandbysReceived`, which is expected to fail.
