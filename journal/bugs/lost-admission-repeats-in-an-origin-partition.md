# An admission coincides with the start of an origin partition

Status: open. Area: Delivery.

A random schedule with `ladder,browsers` found it while we tested [the admission of a kickoff's last joins](../kickoff-admission.md). That change exposed it: the schedule passes with the earlier rule, which
stopped joins sooner. `random-8810017` showed it, and now passes without a fix.

## Cause

Some edges are overloaded, and the others' idle egress covers their players, so the promise allows those to admit. An edge that reaches no origin is no room, so that cover ends at the instant
at which all edges lose the origins. An edge detects that only from missing statuses.

| Time in s | Event, from `--trace` and a log of edge 5's conditions |
|---|---|
| 11.897 | Edge 5 tells player 51 to wait. Its join budget is below one stream |
| 11.918 | The last origin status before the partition arrives. It shows a covered shortfall |
| 11.962 | All edges lose the origins for 0.3 s |
| 12.025 | The budget exceeds a stream for one tick, and the edge admits the player, **for the first time**. The status is 107 ms old, and `max_status_silence` is 150 ms |
| 12.075 | The edge stops joins |
| 12.281 | The player receives that admission, after a one-way delay of 256 ms |

**Wrong guess.** We first read this as a lost admission that the edge repeated, hence this file's name. Nothing was lost. The edge does repeat the status at 12.250 s, but the player is admitted before that arrives.

## Options

| Option | Result |
|---|---|
| Leave a repeated request unanswered, or answer that it waits, while joins are stopped | Not built: the first admission breaks the rule |
| Measure `shortage_hold_duration` until the last status, not until now | The same violation. The edge had seen no shortage, so no hold was running |
| That, and `max_status_silence` of 100 ms, one poll interval | The schedule passes, by 7 ms. It fails again with the partition at 12.01 s or 12.1 s. Rejected: it fits one seed |
| Admit nobody while any edge is overloaded | Not built. One slow edge would again stop the joins of all others |

## What stands in the way

With the partition at 12.1 s, the edge sends the admission 75 ms **before** the fault, and the player receives it during the fault. The rule counts an admission at both times, and the edge cannot recall a
datagram in flight. So no timeout at the edge removes the violation. It takes the last option, or a decision that the promise allows a detection delay after a cover is lost, as it does after an overload starts.

## A second defect, which is fixed

`AdmissionController::update_conditions` measured the hold until now. If the origins fell silent in a covered shortfall, joins therefore stopped after 150 ms, but resumed after 500 ms, and the edge is unavailable only after 1 s.
The second option fixes that, and lengthens each hold by up to 100 ms. `StopsJoinsIfTheOriginsFallSilentDuringACoveredShortfall` fails without it.
