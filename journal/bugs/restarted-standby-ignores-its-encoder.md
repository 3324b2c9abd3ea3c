# A restarted standby ignored its only sender for 15 s.

Status: fixed. Area: Ingest and players.

**Found by** a tester. One encoder reached each origin from another address. If both standbys had just restarted and the active origin died, playback paused for 9 s instead of 0.7 s.
No release has this bug; it came with [the shared choice of the encoder](../encoder-choice.md).

**Cause.** Origins compared addresses with each other. A new leader also took its dead predecessor's last status as proof that no viewer waited.

**Fix.** A standby that the chosen host never reaches, while another origin relays it, stores its own sender as `local_host` in `input_encoders.json`.
It treats that host as the chosen one, after a restart and as the leader, until the chosen host arrives or the choice changes. An active origin never uses the standby's timeout of 15 s.
A shorter timeout for all standbys would let a late primary put the backup on air again.

**What remains.** A standby with such an address still waits 15 s if it lost its disk or the choice changed while it was down.

**Tests.** `EncoderChoiceTest.ARestartedStandbyRelaysItsOwnAddressOfTheChosenEncoderAtOnce`, `TheReportOfADeadLeaderDoesNotDelayItsSuccessor` and `TheChosenHostReplacesALocalHostWhenItArrives`.
