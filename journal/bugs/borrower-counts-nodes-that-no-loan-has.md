# A borrower expected more nodes than one loan can have

Status: fixed. Area: Delivery.

Found by reading the scheduler for rules that hold on small sites only. No run has shown it, because it needs a shortfall of more than 256 nodes.

A lender gives at most 256 nodes for one request. The borrower did not know that limit. It planned its whole shortfall at the nearest pool with a surplus, and counted all of
it as pending for 700 ms, so it asked no other pool. A full site that loses 4,000 nodes in a power cut would have got 256 in each round, instead of up to 2,048.

`plan_loans` now shares the limit with the lender, and leaves the remainder to the next pools. `DividesAShortfallThatExceedsOneLoanAmongFullSizeSites` shows it.
