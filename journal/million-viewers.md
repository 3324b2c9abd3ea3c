# The run of 1.2 million viewers

## Questions for several machines

1. **Sizing.** Can a machine of 8 cores carry a full site at the full bitrate, and at which dilation? The machines reach each other through a tunnel that
   costs CPU time, and no run on one machine has it. Three machines with three full sites answer that, and so size the large run.
2. **The system.** Do lending, the schedulers' hot spots and the reserve hold when sites are both many and full? 1.2 million homes need 310 GB of memory,
   and one machine has 125. Thirty machines are the fewest that hold one site each.
