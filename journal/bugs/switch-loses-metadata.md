# A rendition switch can lose an ID3 tag that lies just before the keyframe.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A tag 40 ms before the keyframe was lost at each of 3 switches from a rendition with B-frames to one
without. None was lost between renditions that are interleaved alike.

**Cause.** The tag follows the keyframe in the old rendition, and precedes it in the new one. The preamble repeats only audio.
An SCTE-35 cue that is sent only once should be affected too, which was not run.

**Fix.** The preamble repeats the tags and cues of the last 0.5 s of decoding time, and `MetadataSplicer` drops a tag that the
previous input already delivered. Repeating only what the other rendition lacks, as for audio, needs a prediction whenever that
rendition arrives later. Tags are rare and small, so all recent ones are repeated instead.

Cues are not deduplicated: an immediate splice has no timestamp, so an equal section ten minutes later is another splice, and every
consumer already accepts repetitions.

**Wrong guess.** The page's own filter of equal tags looked redundant afterwards. It also removes an encoder's repetitions within
one rendition, which the splicer must keep, so it stays.

**Tests.** `AudioOverlapTest.RepeatsAnId3TagThatTheOtherRenditionLacks`, `RenditionSplicerTest.OutputsEachId3TagOnceAcrossASwitch`.
