# Browsers, symmetric NATs and scarce fog nodes

**Decision.** The page classifies its NAT with ICE checks. A fog node behind a symmetric NAT sends the browser an ICE
check, from which the browser learns a peer-reflexive candidate. Once the nodes that everybody can reach are exhausted,
the scheduler moves the players that can use others. [protocol.md](../docs/protocol.md#hole-punching) has the exchange.

## Problem

`real-final-browsers.toml` carried 82.5% of its bound, and 91.2% if its nodes behind symmetric NATs were made
reachable. Every browser claimed a port-restricted NAT. Those behind cone NATs therefore never got such nodes, and
those behind symmetric NATs first failed at port-restricted ones.

## Reaching the node

Only the browser sees the port that the node's NAT chooses for it, and it accepts a new address only from an ICE check
under its own password.

| Option | Outcome |
|---|---|
| A fixed password, by editing the local description | Not built. Browsers are withdrawing that kind of editing |
| The node takes the password from the browser's check | Impossible: that check is what its NAT drops |
| **The password travels in the username, and the scheduler writes the check** | Chosen. The node's role only sends bytes, and needs no STUN |

The node sends what the scheduler gives it, so the scheduler's driver drops an `introduction_request` that arrives as a
datagram, and refuses a long token. Otherwise a viewer could choose those bytes. A released node ignores the check, so
a heartbeat says whether the node knows it. Chromium 156 and Firefox 153 both accept a check from a peer that has
declared itself ICE-lite.

## Classifying the NAT

| Option | Outcome |
|---|---|
| Two STUN servers in `iceServers` | Not built. The answer to a plain Binding request is larger than the request |
| Compare the local and the public port | Not built. It mistakes every NAT that does not preserve ports |
| Learn from failed connections | The previous state. It takes about 1.4 s, and edges cannot tell the classes of joins apart |
| Two candidates on one connection, and count the local peer-reflexive candidates in `getStats` | Works in Chromium. Firefox gives both the same id, and so reports one |
| **The same, with the second candidate added after the first has answered** | Chosen. Works in both |

The filter test has a connection of its own, because a success and a check together would exceed the request. Neither
connection starts a DTLS handshake. Chromium checks a first candidate three times before the second, which takes 190 ms.
The model has that delay. The result can come after the admission on a short path, so the first search waits for it.

## Results

Simulator, full scale. The first three rows have seed 1 and the edge of `bb1ba53`. The last has seed 2, and also the
ledger and the other changes of this release, so it is not comparable.

| | `real-final-browsers` | `match-day`: carried | Played share | Idle slots at 95 s, of 68,900 |
|---|---|---|---|---|
| `bb1ba53`, from earlier runs | 82.5% | 3,517 to 3,544 | 80 to 82% | |
| The probe and peer-reflexive candidates | 90.9% | 3,881 | 89.4% | 588 |
| Also moving players off exhausted easy nodes | 90.9% | 3,873 | 89.2% | 205 |
| All changes | 90.7% | 3,991 | 89.7% | 16 of 67,500 |

Moving players frees slots, but carried nobody more in this run. We had expected more of it: the matcher already gives
hard nodes first, and what remained were mostly port-restricted nodes, probably the demoted ones. It stays, because it
is the only remedy when hard nodes gain room after flexible players have joined.

It works within one pool. A player also takes no more stripes from a node than that node's share, so a pool with few
hard nodes cannot move all of a player's stripes.
