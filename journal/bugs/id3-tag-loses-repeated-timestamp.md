# An ID3 tag with the timestamp of its predecessor got the time of the next video frame.

Status: fixed. Area: Page and packager.

**Found by** an intermittent failure of `test_second_match_has_a_name_sound_in_latm_and_cues`, which a model then repeated in 3 of
48 joins at random times. The test passed whenever it judged the first tag after its join.

**Cause.** `FrameParser` takes a PES packet with repeated timestamps for the continuation of a frame, and ignores them. Each
packet of timed metadata is a whole tag, so the second of two with one PTS had no time. We first suspected the new filter for
repeated cues.

**Fix.** Repeated timestamps are ignored only for audio and video.

**Test.** `test_tag_with_the_timestamp_of_its_predecessor_keeps_its_time`.
