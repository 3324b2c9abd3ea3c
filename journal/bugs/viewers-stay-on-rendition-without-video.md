# Viewers never left a rendition that had lost its video while its audio or tables continued.

Status: fixed. Area: Delivery.

**Found by** a model tester: clients 1, `viewers_stay_on_rendition_without_video.py`. The viewer got 0 frames in 30 s,
while the origin's log said that it moved.

**Cause.** The origin removed the rendition from the catalog, but kept publishing its chunks. A switch from a stopped
track needs a keyframe after that track's last chunk, and there was no last chunk.

**Fix.** While a rendition is unlisted, has no video, and another one has, the origin measures its input but does not
publish it (`LadderMonitor::is_stopped`). A stopped rendition then has one meaning for edges and players, released ones
included. The omitted input does not count as discarded, which would raise an alert about a stall.

**Other options.** The edge could end the track at an arbitrary chunk, and the player could accept that while chunks
arrive. It was not built: it needs new players, and the audio between the cut and the offer would play twice.

**Cost.** A viewer that cannot move, because only a higher rendition is live and does not fit, loses the audio too.

**Test.** `StrandedViewerTest.LeavesARenditionWhoseAudioContinuesWithoutVideo`. The script passes with 693 frames.
