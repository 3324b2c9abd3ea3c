# A player skipped a chunk with 20 intact stripes and one corrupt stripe, after audits of other chunks.

Status: fixed. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in `idle-edge-channel`, for chunk 265 of player 34.

**Cause.** The player had 11 stripes from an edge and 10 from fog nodes, one of which was corrupt. No audit of the chunk was answered.
The syndromes of 21 stripes locate no error, so `StripeSearch` searched by node. Audits of other chunks had given the verdict `corrupt`
to three other nodes, whose stripes of this chunk were intact. The search always puts such nodes last, so each subset omitted one of
their stripes and included the corrupt one.

**Fix.** If the search by node fails with exactly 21 stripes, `StripeSearch` omits each fog stripe in turn. That is exhaustive, and also
covers a node that sent both an intact and a corrupt stripe. [20 intact stripes among more](too-few-stripes-to-locate-errors.md) remain open.

**Cost.** Up to 21 more signature checks for a corrupt chunk that would otherwise be skipped.

**Test.** `DeliveredStripesTest.OneCorruptStripeOf21IsExcludedAfterAnAuditOfAnotherNode`.
