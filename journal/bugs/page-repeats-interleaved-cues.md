# The browser player emitted two interleaved SCTE-35 cues at each repetition.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Three cues gave 51 events, because the end of one break and the start of the next were
scheduled together.

**Cause.** `PageCues` compared a cue only with its predecessor.

**Fix.** It compares it with the last 64 different cues.

**Test.** `test_interleaved_repetitions_of_two_cues_are_emitted_once`.
