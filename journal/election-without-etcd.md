# Three origins elect a leader by votes while etcd is down

**Problem.** An outage of etcd turned every further fault of the leader into an outage of the stream (K6, K7). A killed or restarted leader had no successor, and a
healthy one stopped after its seven [reserved epochs](bugs/leader-without-reserved-epoch-needs-etcd.md). etcd runs on the origins' machines, so one failed member
and the loss of the leader's machine sufficed.

etcd does two things for the origins. It makes an epoch unique, and it tells an origin that has lost its memory whether its one reachable peer is a deposed leader.
Votes can replace the first. Nothing can replace the second: if B and C elect B, and then C loses its disk and B fails, A and C see exactly what they would see
if B had failed without an election.

| Option | Verdict |
|---|---|
| Each origin owns the epochs of its index modulo 3 | Unique without votes, but a leader that resigns every second outruns the wall clock threefold, and an origin of 0.4.0 ignores the rule |
| A majority of votes, always | A replaced origin could never trust a single peer. `fetch` would need `--allow-incomplete` after every replacement with the third origin down |
| A majority, and trust the register as before | A wrong answer: `fetch` exits with 0 without the unrecorded epoch's chunks |
| All three votes | Safe, because every quorum then knows the epoch. It does not replace a dead leader |
| All three votes, or two if the leader has waived its own | Chosen |

**The waiver.** A leader whose monitor finds a failing member of etcd sets `has_waiver`, while both standbys answer. They may then replace it without etcd. In return,
a restarted origin treats the register as incomplete beside a peer with that flag: it waits until the peer has resigned, takes its fence from the wall clock, and marks
its log as unverified. The waiver lasts until an election in etcd. Revoking it sooner needs an acknowledged round between the origins, for a small gain.
A leader writes an unrecorded epoch to the register once etcd is healthy.

**Votes.** An origin votes for the first candidate that it hears in an epoch, and never in an epoch that it learnt during its recovery, in which an earlier process may have voted.
A candidate of etcd needs a vote too, or it could share an epoch with a candidate without etcd. An origin of 0.4.0 sends no votes, so a mixed cluster elects only through etcd.

| Fault while etcd is down, simulated | Before | After |
|---|---|---|
| The leader is killed, ten times in turn | Stopped | No gap of 1 s |
| Stripes between the origins are lost for 40 s | Stopped | Resumes |
| All three restart | Stopped | Resumes within 3 s |
| The leader is killed before it has noticed the outage | Stopped | Resumes when that origin or etcd returns |

1,200 random schedules with outages of etcd, lost disks and clock errors of up to an hour kept one chain. One (seed 891) failed the test's own guess of which
chunks are inherited, because an isolated origin still reported the old epoch.

**Wrong guesses.**

- I took [the restarted origin's win](bugs/restarted-origin-wins-late-election.md) for a race of pending campaigns. It also won without a race: a failed campaign and a missing
  input set the same flag, so all three tied, and the lowest index won.
- Making the restarted origin wait exposed an older hole that its quick campaign had hidden. Beside an empty register, a deposed leader resumed with a *reserved* epoch, below the lost one.
  The fence from the wall clock closes it.

**Costs and limits.**

- After etcd has lacked a member during a leader's term, a replaced origin beside a failed one needs `fetch --allow-incomplete` for 75 s, even if the survivor was the leader.
- If an unrecorded epoch is lost with one disk and one further origin before etcd returns, and no edge reports it, only the wall clock keeps the next epoch above it. The same
  holds for a register that etcd has lost.
- Tests that used an unreachable etcd to prevent an election now call `disable_elections_without_etcd`, so that they keep their workloads.
