# No viewer could switch to a rendition that arrived 0.7 to 1 s after its own, although that counts as aligned.

Status: fixed. Area: Delivery.

**Found by** model testers: delivery 11, `lagging_rendition_never_restored.py`, and clients 9,
`late_rendition_never_selected.py`.

**Cause.** The edge can offer a keyframe only once both renditions have delivered it. The player held its own for 0.6 s,
and then played it.

**Fix.** If a hold expires while the edge has announced a switch, the player holds the following keyframes up to an age
of 0.75 playout deadlines, until that switch is made or withdrawn.

**Other options.** A longer hold from the start would save one keyframe interval, but would delay every ladder's viewers
at scene cuts that only their rendition has.

**Cost.** Such a switch takes one more keyframe, and its viewer is up to 1.5 s behind meanwhile.

**Test.** `StrandedViewerTest.SwitchesToAndFromARenditionThatArrivesASecondLater`. Both scripts pass.
