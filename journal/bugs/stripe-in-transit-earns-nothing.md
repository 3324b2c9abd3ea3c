# A handover can leave one stripe without credit

Status: open. Area: Accounting.

**Found by** `test_node_keeps_its_receipts_across_a_restart` failed in one of eight runs: 99.8% of 368 kB were credited, which is one stripe less. The limit is 99.9%.

**Cause.** Probably a stripe that the paused node sent before it read the player's last receipt. This is inferred from the size, and from 16 of 16 passing runs without traffic at the handover.

**Fix.** None in the product: a player cannot sign for what arrives after it has left. The test now pauses the node in a break, with the same limit. `credit_faults.py` still pauses it during the match.

**Tests.** None shows the lost stripe.
