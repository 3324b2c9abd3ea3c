# Match day on sockets, after the keyframe hold

**Decision.** The swarm takes half as many threads again. Every player checks its own signatures, unless the cores are too few; the report then says that they shared them.
The player itself became only about 2% cheaper. A change that saved another 13% was withdrawn.

## Problem

In 0.4.0, `match-day.toml` at `--scale 0.5` was invalid on 32 cores. Its 12 threads of players were saturated in each bitrate peak, while 16 cores were idle.
A held chunk kept its stripes and its sealed copy, and all players decrypted their held chunks at the same moment.

## Where a player's thread spends its time

`perf`, 341 viewers on two threads for 50 s. A chunk costs about 200 µs with the harness.

| Part | Share |
|---|---|
| libsodium, nearly all of it Ed25519 | 22% |
| Kernel | 9 to 11% |
| SHA-256 and AES | 8% |
| Erasure code | 5 to 6% |
| `memcmp`, most of it for addresses | 3% |
| The rest: the player, the link and browser models, and the checker | Half. No function has 3%; the largest are those that first touch a player's state for a packet |

## Options

Players' CPU time is from two builds side by side on a busy machine, one run each.

| Change | Gain by itself | Decision |
|---|---|---|
| A verified chunk frees its stripes, and a held one is decrypted at once. The search for a second edge stops at the first that is ready | About 2% together, from the profile: less than the noise between runs. A held chunk takes half the memory | Kept |
| Ticks omit the held chunks | Not built. The scans had 1.5% with a hold of 1.2 s, and the hold is now shorter | |
| [Tables of multiples of the origin's key](precomputed-signature-tables.patch) | A check takes 16 µs instead of 48. With the first row, players took 10% less, and 14.5% less once the table entries were prefetched | **Withdrawn.** It is our own curve arithmetic behind the `integrity` promise, which should rest on a maintained library. A real player would gain 0.06% of a core, and a browser nothing |
| 330 instead of 500 Mbps for each thread | The busiest thread's worst second falls from 94 to 107% to 60 to 71% | Kept. Fog threads take 35% more CPU time, probably because their bundles are smaller |
| Players of a thread share signature checks | 29% of the players' CPU time | Only above 500 Mbps for each thread of players, which the default reaches only if cores are too few. It is no gain of the product |

Wrong guesses:

- **The hold's scans and copies are the player's cost.** Removing the copies changed little. The burst mattered for the lateness, and the shorter hold has since removed most of it.
- **A microbenchmark predicts the tables' gain.** In the swarm, the table left the cache between two players, and a third of the gain was lost until it was prefetched.
- **The short test needs shared checks.** It passes without them, so it runs both ways.

## Result

Idle virtual machines with 32 EPYC vCPUs (family 25), default options, and a signature check in every player. Each cell has the seeds 8101, 8102 and 8103.
The first two rows alternated on one machine, and the third ran on another.

```sh
fogrelay bench scenarios/match-day.toml --mode sockets --scale 0.5 --seed 8101 --report match-day.json
```

| Build | Threads | Lateness p99, ms; limit 10 | Carried of 2,000 | Players' CPU time, s |
|---|---|---|---|---|
| 0.4.0 | 16 | **33.0, 15.2, 25.6** | 1,997, 1,995, 1,995 | 1,057, 963, 1,012 |
| ebdbe684, with the tables and the old hold | 25 | 4.3, 4.3, 4.3 | 1,997, 1,996, 1,995 | 941, 939, 981 |
| e12a851c | 25 | 4.4, 4.3, 4.3 | 1,998, 1,993, 1,995 | 1,045, 997, 1,008 |

The runs are valid because of the threads: 0.4.0 is reported to be valid with `--threads 24` too. None broke a promise. **Two seeds miss 99.8%,** with 99.65 and 99.75%.
Everyone who is missing then is a leaver's replacement that waits for admission during the power cut.

Shorter timelines without faults, at e12a851c:

| Run | Signature checks | Runs | Lateness p99, ms | Busiest second | Players' CPU time, s |
|---|---|---|---|---|---|
| The test: 167 players for each thread, 25 s | Own | 9 | 4.5 to 5.1 | 53 to 58% | 17.2 to 19.3 |
| The same | Shared | 9 | 3.8 to 4.3 | 36 to 40% | 12.1 to 13.9 |
| 4,000 viewers, who join within 20 s, for 50 s; 3,996 carried | Shared | 3 | 4.8 to 5.0 | 66 to 72% | 530 to 570 |

0.4.0 was not run beside these three rows, so they show no gain over it. The whole timeline was not run at the full size.

## The run on many machines

| Change or check | Result |
|---|---|
| `--start-dilation`: K rises linearly until the last join, because only the end of the kickoff needs all of it | By calculation, 12 to 24 saves 246 of `million.toml`'s 1,680 s |
| A smaller K throughout | Rejected. With `--max-lag-ms 25`, a run on loopback hosts that held the clock for 4% of its time was 25 ms late at p99 |
| Each further edge of a large site has a host of its own | Not measured. The capital's three edges would have shared the gateway of the host that owns the clock |
| Cost against 0.4.0, side by side: 4,800 viewers on three sites, dilated | Players 664 against 662 s; peak memory 1.64 against 1.60 GiB; heap at the end 210 against 170 KiB for each home |

## What remains

A thread that falls behind still has more work, because its players repeat their requests. Match day's full size on 32 cores needs shared checks.
One signature for several chunks would remove most of the largest cost, but it adds delay or changes the format.
