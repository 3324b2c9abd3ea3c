# Released players need a restart if their only rendition gets a new track id

Status: open. Area: Delivery.

**Found by** a model tester, who repeated [new-track-id-strands-single-rendition](new-track-id-strands-single-rendition.md) with players
of 0.2.0 and bb1ba53. Neither of 2 played after 35 s, although no edge had restarted.

**Cause.** Those players ignore every offer until they have seen a ladder. The origin allocated a new id if a rendition's name changed,
as by a new rate, while another stream was removed.

**Partial fix.** A stream that has one rendition before and after the change keeps its id.

**Open.** Such players still need a restart if the operator sets another `track_id`, if the new name has a recorded id of its own, if
their stream returns with a new id after its removal, or if a ladder with new ids replaces their rendition. No fix of these cases was
attempted. An edge could answer such a player with `StreamError::ended`, so that it joins again, but it would report a false end of the match.

**Test.** `test_only_rendition_of_a_stream_keeps_its_id_under_a_new_name`.
`ReleasedPlayerTest.OpenBugReleasedPlayerFollowsItsOnlyRenditionToANewTrackId` is an expected failure. It emulates the player by its
messages.
