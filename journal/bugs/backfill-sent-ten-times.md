# In a mass step down, edges send the lowest rendition's first chunks to each fog node several times.

Status: fixed. Area: Delivery.

**Found by** counting feed stripes in a cut of 20%: 9,000 to 13,000 backfill stripes for 500 viewers, or half a second of the edges' capacity.
One such run broke `direct_stripe_stopped`.

**Cause.** A node repeats its request for each subscriber that steps down before the stripes have arrived, every 30 ms. The edge sent all of them each time.

**Fix.** Within 400 ms, the edge sends only the chunks and positions that it has not yet queued. The same runs have 2,700 to 4,100.

**Test.** `FeedBackfillTest.SendsEachStripeOnceUntilTheRetryInterval`.
