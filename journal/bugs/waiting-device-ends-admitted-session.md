# An account's waiting device took the bandwidth of its admitted one in a short outage

Status: fixed. Area: Delivery.

A model tester found it (delivery 3, `waiting_device_takes_admitted_bandwidth.py`). After an outage of 8 s, 3 of 4 first
devices were starved for good, and the second devices had passed the queue.

At each update of a waiting player, the edge ended any session of the account that had been silent for 3 s, as if the
waiting player were its restart.

A player now replaces only a session that it has not run beside: the last renewal must be no later than 1 s after its
start, or a clean leave no later than 6 s, which allows for a change of devices. Using the arrival at the queue as the
start is not enough. Two devices of a household usually share the outage, the edge then forgets the waiting one, and it
may return first. `PlayerUpdate` therefore has the time for which the player has run. For released players the arrival
stands in.

A device that starts during the outage cannot be told from a restart after a crash, and takes over as the manual says.
If the first device then returns to a full cluster, it keeps its lease without room, and may be starved until someone
leaves.

`WaitingDeviceTest` has the outage of one device and of both. The script passes, with 0 skips.
