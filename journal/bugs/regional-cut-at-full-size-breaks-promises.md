# On full sites, a regional cut of 20% makes a fifth of the viewers skip, and breaks three promises.

Status: open. Area: Delivery.

**Found by** the [repeat of the large run](../million-viewers.md#the-repeat). It is a regression: in 0.4.0's run the same cut, which starts at a
keyframe, added 0.07% of skipping viewers.

**Cause.** The cut takes nearly all fog nodes of five adjacent sites. Their players have no surviving node that could send substitute stripes, and
with a hold of 0.5 s they have released the keyframe before the loss is known. They all turn to the edges, whose input then overflows. The journal
entry lists the violations.

**Fix.** None yet. The journal entry names what to try.

**Test.** `test_viewers_do_not_skip_if_their_site_loses_most_nodes_after_a_keyframe` is expected to fail, and shows the skips on small sites. No test
shows the violations.
