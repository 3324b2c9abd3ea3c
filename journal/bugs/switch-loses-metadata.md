# A rendition switch can lose an ID3 tag that lies just before the keyframe.

Status: open. Area: Page and packager.

**Found by** a model tester. A tag 40 ms before the keyframe was lost at each of 3 switches from a rendition with B-frames to one
without. None was lost between renditions that are interleaved alike.

**Cause.** The tag follows the keyframe in the old rendition, and precedes it in the new one. The preamble repeats only audio.
An SCTE-35 cue that is sent only once should be affected too, which was not run.

**Not attempted.** `AudioOverlap` would have to repeat such packets, and the splicer to remove those that the output already has.
Released players would write them twice.

**Test.** `AudioOverlapTest.OpenBugRepeatsAnId3TagThatTheOtherRenditionLacks`.
