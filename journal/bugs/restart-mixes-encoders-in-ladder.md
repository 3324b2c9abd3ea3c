# A restarted origin took one ladder's renditions from different encoders.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. The renditions were then misaligned, and no viewer could switch.

**Cause.** Each track activated the sender that it read first.

**Fix.** Without `switch-encoder`, each rendition prefers the IP address of the encoder of its stream's first track.

**Test.** `test_renditions_that_start_with_different_encoders_converge`.
