# A looped file with a single ID3 tag gave that cue only in the first loop.

Status: fixed. Area: Page and packager.

**Found by** `test_second_match_has_a_name_sound_in_latm_and_cues`, which failed in 6 of 84 runs: those that joined
between the splice cue and the tag, or added their listener too late.

**Cause.** The tag's packet recurred with the same continuity counter and payload, so the demultiplexer discarded it as
a duplicate.

**Fix.** When the timestamps of the video or audio step back, it forgets the last packet of each metadata stream.

**Test.** `TsDemuxerTest.ReportsTheOnlyTagOfALoopedFileOnceInEachLoop`.
