# Fog nodes that restarted in a break gave their viewers' slots to new viewers

Status: fixed. Area: Delivery.

A model tester found it (tester-core 3, `fog_restart_in_break_oversubscribes.py`): 9 waiting players were admitted, and
5 earlier ones were starved afterwards.

A player notices a failed source only by its missing chunks. In a break it still reported the stripes of a restarted
node, whose slots went to players with direct stripes, and the edges gave the freed egress to joins.

Such stripes show as a fog load above the supply. During a break and for 3 s after it, the ledger keeps that excess from
joins. Making nodes answer every renewal would need new players and new boxes, and would leave seconds in which joins
slip through. The cost: an edge knows only its estimated share of the supply, so with all slots taken a few viewers may
wait for the kickoff.

The test is `InputBreakTest.FogNodesThatAreReplacedFreeNoBandwidthForJoins`. The script passes: nobody is admitted, and
nobody skips.
