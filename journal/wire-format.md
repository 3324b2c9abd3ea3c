# Nine header bytes, and a code without a matrix

## Problem

The supply has no slack, so one header byte in a 1,400-byte packet is 0.07% of the audience: 2.6
players in `final.toml`, or 7,800 viewers. The figures in this entry are arithmetic, not runs.

## Sequence numbers

| Option | Header | Players against 16 bytes | Verdict |
|---|---|---|---|
| Session (2), stripe, flags, 64-bit sequence, tag | 16 | 0 | Simplest |
| 8 bits of epoch and 24 of index | 11 | +13 | A lone origin's epoch comes from the clock, so its low bits collide once in 256 restarts, and a receiver cannot order two unverified epochs |
| 16 bits, with the epoch from a control message | 9 | +18 | At a failover every player would drop packets until told, and all would repair at once |
| 16 bits, and all 64 in an epoch's first 64 chunks | 9 | +18 | Chosen |

The tag is computed over the whole sequence number, so it also confirms the receiver's expansion.
The first 64 chunks of an epoch are 120 bytes shorter, which keeps every packet at 1,400.

The session id is one byte because the player chooses it, and has at most 48 sources. The tag has 32
bits and covers only the header and the size. It has to stop blind injection, and nothing more: the
fog node holds the key, so no tag could protect the data from it.

Raising the packet size to 1,472 would gain 0.13%, and breaks on PPPoE with tunnels. Not done.

## The erasure code

A Cauchy code needs a 20 by 20 inversion whenever the set of stripes changes: 33 to 54 µs by the
measured limits, as much as the decoding itself. With parity on fog nodes the set changes at every
repair, and with redundancy at every chunk, so a cache would mostly miss.

Defining stripe *i* as a polynomial's value at *i* makes decoding an interpolation. The barycentric
form needs about 1,200 table lookups for all 400 coefficients, and encoding is the same function
with the data stripes as sources. In a profile of the simulator, computing the coefficients took
1.0% of the time against 13.3% for ISA-L's multiplication.

## Control messages

libprotobuf alone would exceed the fog node's 3 MB. nanopb generates C structs with fixed arrays
and presence flags, which every role would have to convert. protozero is header-only, and a
`visit_fields` function per struct gives the same wire format with the project's own types.

The price is that no compiler checks the field numbers. A merge gave two fields the number 17, and
admission dropped from 900 players to 87 with no error anywhere. A test now checks every message.
