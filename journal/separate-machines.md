# A full system on separate machines

## Problem

The only run with real power loss and partitions had 12 players, one rendition, no browser and idle edges
([report](reports/failover.md)). Its checker knew four promises. A full system behaves differently: a fault there takes
capacity that admitted players need, while others wait for it.

## Design

`check_hosts.py` fills the record of the [independent check](independent-check.md), so all of its rules and planted faults
apply unchanged. `fogrelay configure` writes the servers' files, with etcd over TLS.

| Choice | Alternative, and why not |
|---|---|
| Each host compares its players' output with the input as it arrives, and keeps only the ranges. | The earlier tool stored the output. That is 73 GB for this run. |
| The video is a 20 s clip from x264 for each rendition, repeated with continuous timestamps. The first packet of each frame has a user data message with its index. | A 690 s ladder has 650 MB to copy to each host. A table of packet hashes cannot tell the repetitions apart. |
| Each host captures what it sends from or to the servers' ports, and those of its first fog node or player. A kernel filter drops the rest. | All stripes are about 55 million packets. The 12 million that remain take 84 s to decode. |
| Each host samples the encoder's clock twice a second, and the check fits an offset and a drift to the quarter with the shortest round trips. | The machines' clocks agree only within tens of milliseconds, and the rule on early skips allows 20 ms. |
| `timeliness` is required through every fault of a site or an origin. It is left out only for a failed player's own chunks, and until 10 s after a loss of fog nodes beyond the reserve. The table shows those too. | We first exempted the loss of an edge as well, expecting skips. There were none. |

Every player is checked for `integrity`, `order`, `timeliness`, the time and the log of its skips, and its admission and
entitlement. Every grant of a scheduler is checked for `dead_assignment`, and every edge for `rate_cap`. The requests before
a skip, withdrawn stripes, `hop_count` and a fog node's `rate_cap` are checked only where the record has the stripes.
The stream has no audio and no B-frames, and the encoder sends UDP instead of SRT.
