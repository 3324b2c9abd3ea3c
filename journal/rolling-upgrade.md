# Keeping released nodes compatible

**Decision.** Tests hold the protocol to recordings of commit bb1ba53, and a script rehearses the upgrade with that build's program.

## The problem

Boxes of the first release could not talk to the next one's servers, both printed 0.1.0, and no test had noticed.

## What CI checks

| Option | Verdict |
|---|---|
| Build the release in CI, and run it against the new servers | The strongest, but a second build and two minutes of real time. It is `tests/e2e/measure_upgrade.py`, run by hand |
| Replay a recorded session into today's roles | Any change of policy alters the replies, so it would fail without an incompatibility |
| Recordings of each format | Chosen. They run in under 0.1 s |

Four random samples of each message, encoded by the release, must decode, and encode again to the same values under the released
schema. Each released field must keep its name, number and type. Handshakes, chunks, stripes, leases, probes and signed documents are
built from fixed keys, and must equal the release's bytes. Two planted faults, a renumbered field and a changed key derivation, each
failed tests. The recordings cannot show that a field's *meaning* is unchanged; only the rehearsal can.

## The rehearsal

Three origins, three sites, 12 boxes of each version, and 4 to 7 native players and one Chromium page of each version, on loopback. It
upgrades origins, sites (with `drain`) and boxes, and rolls back sites and origins. Viewers of both versions join in each steady state.

| Run | Skips and gap notices | Lowest share from boxes in a phase | Problems in `status` after a phase |
|---|---|---|---|
| 4 Mbps, before the edge's ledger | 0 | 99% | None |
| 4 Mbps, with the ledger | 0 | 98% | None |
| Renditions of 1,500 and 500 kbit/s, with a forecast of 1,500 | 0 | 98% | None |

The input that arrives while the origins elect a leader is lost, as in any failover, and is no skip. The supply was ample, so mixed
versions on a full system are not measured, and neither are packagers.
