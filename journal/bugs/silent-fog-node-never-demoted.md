# A fog node that answered but lost its stripes was never demoted

Status: fixed. Area: Delivery.

A model tester found it (delivery 10, `silent_fog_node_assigned_first.py`). Each of 8 new players was assigned all 10
nodes behind a path MTU black hole.

A player left such a node within 3 s, before it had the 20 expected stripes that a vote needs, and reported nothing.
With 50% loss it left after one report.

A player now reports `has_failed` for 20 s about a node that it has left as lossy, or that answered while it delivered
nothing and at least half of the player's stripes arrived. That is an ordinary vote, so one account still cannot demote
a node. A single report would not do: a node with 11 players would get 11 of the 26 votes that it needs, and then no
further players until new ones join.

A node that has lost its feed for over 2.5 s can now be demoted too, for at most a minute after the last report. As
before, a demoted node without votes is tried again after 60 s. Released players send no such report.

The test is `DemotionTest.DemotesNodesThatAnswerButLoseMostOrAllStripes`. The script passes: 10 nodes are demoted, and
no new player gets one.
