# An upload that only the standbys had confirmed was not stored.

Status: fixed. Area: CMAF.

**Found by** the script of [an earlier bug](takeover-drops-segment-of-standbys.md), whose precondition no longer held. One upload was interrupted at the leader only. `fetch` had 46,875 of its 375,000 bytes.

**Cause.** The missing segment used to stall the leader's video, and a standby took over. Since a missing object holds no other, the leader continued, and only a leader stores.

**Fix.** An origin that gives up on an upload marks its input as damaged for 3.5 s. A standby with clean input then takes over, as for MPEG-TS, and stores what the leader lacked.
If all origins have lost the upload, none is cleaner. A transfer of single objects from a standby would have needed a new message and a second writer of the late track.

**What remains.** A standby campaigns for this reason once a minute, and not within 32 s of a loss of its own.

**Test.** `PushedSourceTest.LostUploadMarksTheInputAsDamaged`.
