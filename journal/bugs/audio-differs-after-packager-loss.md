# Packagers served different media under one name if all origins had lost chunks that only one packager received.

Status: fixed. Area: Page and packager.

**Found by** a code review of [the fix for a packager's start](irregular-audio-differs-between-packagers.md), for irregular or converted audio.

**Causes.** The audio depends on the last 9 s of input, of which this packager lacks a part. The test with two real packagers and a deleted
log then found a second one. A period's first segment continues the packager's own previous number, so the packager with the loss gave
one name 1 s of video, and the other one 2 s.

**Equal bytes are impossible** inside an epoch. A converted frame overlaps its predecessor's samples, and the grid of irregular audio follows
earlier timestamps. The packager that has these does not know that another lacks them, and has published its result.

**Fix.** After a loss, the segments and parts of the next 9 s have a tag in their names. It is a hash of the sequence numbers around the loss,
and not of the content, so a preload hint can have it, and packagers with the same loss agree. Origins that lose their logs start a
discontinuous epoch, which every packager sees. The audio restarts there, so only the two intervals whose numbers can shift are tagged.

| Other option | Result |
|---|---|
| Publish nothing for 9 s | Built earlier, and reverted: it stopped the playlist, also with regular audio |
| Tag only irregular or converted audio | The irregularity can lie inside the lost chunks, as it does in the unit test |
| Depend on less than one segment, and omit that one | Not built. The codecs would restart three times as often, and the jitter filter would shrink to 1 s, for every stream |
| Only restart the audio at the epoch | Built first. The later segments became equal, but the first one kept the second cause |

**Cost.** A client that changes its packager within the tagged time sees other URIs for listed segments, which HLS forbids. The truncated segment
before the loss already had that effect. A packager that [only lags](packager-skips-available-chunks.md) tags nothing.

Audio with a time base of its own, or that has stopped, has [a later fix](packager-audio-depends-on-start.md).

**Tests.** `LadderServiceTest.AudioThatDependsOnAPackagersLossHasOtherNames`, `ALossBeforeADiscontinuityGivesNoNameOtherMedia`,
`PackagersWithTheSameLossServeEachOthersHintedParts` and `test_converted_audio_is_equal_after_the_origin_loses_what_one_packager_lacks`.
