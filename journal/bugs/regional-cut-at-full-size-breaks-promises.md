# On full sites, a regional cut of 20% made a fifth of the viewers skip, and broke three promises.

Status: open. Area: Delivery.

**Found by** the [repeat of the large run](../million-viewers.md#the-repeat). It is a regression: in 0.4.0's run the same cut, which starts at a
keyframe, added 0.07% of skipping viewers.

**Cause.** The cut takes nearly all fog nodes of five adjacent sites. Their players have no surviving node that could send substitute stripes, and
with a hold of 0.5 s they have released the keyframe before the loss is known. The edges then granted stripes until their queues were 1 s long, and only then offered the lowest rendition.

**Fix.** [A longer hold from five sites on, and earlier offers](../regional-cut.md). The violations were [held stripes](held-stripes-expire-in-a-backlog.md),
[dropped handshakes](overloaded-edge-drops-every-handshake.md) and [a needless step down](poor-source-counts-as-missing-stripe.md).
The entry stays open, because 5.9% of the viewers still skip [at full size](../million-viewers.md#the-third-run), against 0.3% with 0.4.0.

**Test.** `test_regional_cut_causes_few_skips`. `test_viewers_do_not_skip_if_their_site_loses_most_nodes_after_a_keyframe` has one site, and so the short hold, and is expected to fail.
