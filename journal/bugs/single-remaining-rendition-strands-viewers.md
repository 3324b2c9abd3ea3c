# Viewers of a removed rendition were stranded if their stream was left with one rendition.

Status: fixed. Area: Delivery.

**Found by** a model tester: delivery 8, `ladder_reduced_to_one_strands_viewers.py`. 6 of 6 viewers played nothing.

**Cause.** The origin marks switch points only in a ladder, and the edge offered nothing else.

**Fix.** A stopped track has no keyframe to match, so any random access point will do as its successor. `SwitchPoints`
keeps those too, in an epoch without switch points. The keyframe may be inside its chunk, which the splicer already
handled.

**Other options.** The origin could mark switch points in every stream. That ends a chunk at each keyframe, and would
cost all single-rendition streams the overhead of a ladder.

**Test.** `StrandedViewerTest.LeavesARemovedRenditionForTheOnlyRemainingOne`, with and without a restart of the edges.
The script passes.
