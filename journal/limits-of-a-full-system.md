# Four listed bugs that are limits

Each follows from the capacity, or from a rule that ranks above it. None was measured again.

| Case | Why no rule avoids it |
|---|---|
| Admitted viewers starve if the stream exceeds its declared rate on a full system | Admission fills the supply at the declared rate, less the reserve. At r times that rate, the supply carries 1/r of the viewers. A ladder lowers the others. Without one, only an eviction or an unbounded reserve could help, and the contract forbids the first and names this exception |
| Nobody is admitted if a lone origin loses its disk, all servers restart, and one of two sites is gone | The missing site may hold the only copy of a confirmed revocation. The survivors cannot tell that history from one without it, so an admission could be a wrong answer. Waiting costs only time |
| With all fog nodes lost, only 36 to 68% of the chunks are on time, even at 300 kbps | The edges have 400 kbps and 145 µs of CPU time a second for each viewer. A chunk is 20 datagrams however small it is, which takes [94 µs](request-surge.md#open) before any request. The remedy is several stripes in one datagram, which players of 0.4.0 cannot read. It was not built, so this is a limit of the protocol and not of the hardware |
| Viewers with many direct stripes skip if the edges carry only their feeds for over 1 s | A feed byte reaches tens of viewers and a direct byte one. Any egress that a direct stripe gets is taken from a feed, and makes more viewers skip than it saves |
