# Messages within a datagram

**Problem.** A channel dropped an oversized message without a trace, so [nobody could join](bugs/admission-exceeds-datagram.md) while `status` was green. Each sender had its own
estimate of what fits, and nothing checked the estimates.

**Method.** `MessageLimitsTest` builds every alternative of the three message variants by reflection, with each number at its longest encoding. It fails for a list that has no stated bound, so a new
field cannot escape it. A send that exceeds its path's datagram is an invariant failure: it is counted and logged, and it aborts a test or a simulation. None of 300 random schedules did.

| Message | Largest legal size before | Now |
|---|---|---|
| `EdgeStatus` | 1,501 bytes | The URL follows in a second status, and the last keys wait for the next update |
| `FeedUpdate` | Over 5 kB, with 160 tracks | All tracks stay listed. Requests, which the node repeats, are omitted in turn |
| `ReceiverReport` | Over 1.5 kB, after many sources have failed, which is when the scheduler needs it | The last sources are omitted |
| `PlayerUpdate` | Over 1.5 kB, with a repair request and many excluded renditions | The request travels alone. If that is not enough, `max_rate` replaces the list |
| Half a stripe to a browser | 1,452 of 1,412 bytes, with `max_packet_size = 1480` and two datagrams for each stripe | The origin makes smaller stripes |
| `FinalReceipts` | 1,219 bytes, which exceeded only IPv6's minimum MTU | 14 receipts in place of 15 |
| `Introduction`, a forwarded `FinalReceipts`, a granted `QuotaTransfer` | As large as the peer's datagram | The scheduler ignores a longer list, so that no peer can violate the invariant |

`OriginStatus` and `StreamReport` can exceed 1,200 bytes. Only servers exchange them, and their links carry 1,472.

| Rejected | Reason |
|---|---|
| Sending the catalog's tail as one more `CatalogPage` | This was the first design. A player joins all pages of one version with the tail. If it lost that status, and the next one had room for the whole tail, it would never verify the catalog |
| A short tail for every catalog | One more datagram in every join, for a rare configuration |
| Fragmentation in the channel | Released players and fog nodes would not read it |
| Several `FeedUpdate` messages, each for a range of tracks | The edge takes an update for the whole feed, so it needs a new merge rule. It would also multiply the delay samples |

**Cost.** Four senders encode their message twice. A node with over about 100 fed tracks may omit extensions of its feed, whose stripes then come from the edges.
