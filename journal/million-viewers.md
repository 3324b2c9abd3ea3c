# The run of 1.2 million viewers

## Questions for several machines

1. **Sizing.** Can a machine of 8 cores carry a full site at the full bitrate, and at which dilation? The machines reach each other through a tunnel that
   costs CPU time, and no run on one machine has it. Three machines with three full sites answer that, and so size the large run.
2. **The system.** Do lending, the schedulers' hot spots and the reserve hold when sites are both many and full? 1.2 million homes need 310 GB of memory,
   and one machine has 125. Thirty machines are the fewest that hold one site each.

## Three full sites

`million.toml` cut to three sites and 56 s, without the dead site, at 7025f2c6: 120,000 viewers on three machines of 8 cores, one run.

| Found | Consequence |
|---|---|
| The run took 1,964 s, a dilation of 35. One machine's host withheld 22% of its CPU time, and the clock waits for the slowest | The estimate of 24 was too low. The large run gets two machines for each site, and leaves out the slowest |
| The tunnel silently dropped 21 of 382 million packets between hosts, at a mean of only 60 MB/s, and the report called the run valid | Gateways of a dilated run now use TCP, and real loss makes it invalid. The figures below are pessimistic |
| The scenario had squeezed the front-loaded kickoff into 24 s. That is 6,900 joins a second and site at its start, 4.7 times the brief's peak. Joins waited 10.8 s at p99, and 0.1% of the chunks were skipped | `million.toml` now has the brief's peak, 1,490 a second, for 18 s. In the simulator with one site of 4,000, the old rate gives a wait of 5.8 s and 99.8% without a skip, and the new one 0.8 s and 99.9% |
| After the cut of 20%, **99% of the viewers skipped**, for 9 s. The edges' cores were at 97%, and 1.6 million skips had waited for a handshake with a second edge | The [step down](step-down.md) was redesigned before the large run |
