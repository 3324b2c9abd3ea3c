# A player with a long round trip declined every switch, even while it had no video.

Status: fixed. Area: Delivery.

**Found by** a model tester (delivery 12, `distant_player_never_switches.py`: nothing for 25 s at 700 ms) and by the
simulator (cause 2, nine seeds).

**Causes.** A player declines a keyframe whose age plus a round trip exceeds 0.8 playout deadlines. The age already
included a whole round trip, where the offer takes half of one, so at 700 ms not even a new keyframe passed. The limit
also applied to a player that had nothing to lose. And after a decline the player asked for the next keyframe, which was
as old by the time that the edge read the request.

**Fix.** The age is now the best estimate. A player without video, whose rendition has stopped or which skips on a
rendition above its limit, needs only time for its request to reach the edge. After a decline it asks for a keyframe one
round trip ahead. After two playout deadlines of declines it takes any keyframe, and logs the chunks that have expired.

**Other options.** Always taking old keyframes had been tried with the simulator's traces: it freed all nine viewers,
but 34 of 600 schedules then skipped chunks that no edge had been asked for. That is why it is only the last resort.
Leaving the old track at once, and starting the new one at its next keyframe, would omit video of a live track that is
neither played nor skipped.

**Cost.** The last resort can skip a chunk without a timely request.

**Tests.** `StrandedViewerTest.DistantViewerLeavesAStoppedRenditionAndReturns`,
`DistantViewerOnAThrottledLinkSwitchesDown` and `ViewerWithoutVideoTakesAnOldKeyframeInTheEnd`. The script passes. Five
of the nine seeds still broke `player_not_playing` in the last run, with 25 to 38% played. I traced two, and neither
viewer was stranded. In 9603397 it had switched down, and was then raised to a rendition above its link. In 9609875 it
had just joined, its first measurement of the link gave no result, and it went to the highest rendition. Both switched
down again within 4 s. These errors of `LinkEstimator` remain.
