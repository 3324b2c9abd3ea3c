# Cautious entitlements, and raises that fill the rest

## Problem

With a forecast, `bb1ba53` entitled the audience to 99.5% of the estimated capacity ([rendition-mix.md](rendition-mix.md)).
That estimate counts every fog slot. In `match-day.toml` a tenth of them were out of the audience's reach, so the supply
was spent when 3,529 of 4,000 had joined, and nothing was revocable. A forecast that was too high did better than a
right one.

## Decision

Entitlements take three quarters of the estimate. Viewers beyond the forecast are entitled to the lowest rendition, and
so is a join that would not fit otherwise. Raises fill the rest, from the bottom, and are steered by the edges' measured
headroom, so they stop at the supply that this audience can really use.

We considered a maximum flow over the NAT types of nodes and viewers. It needs new fields in three messages, and it
cannot know the later audience: in `match-day.toml` the televisions come first and the phones last. The margin needs
neither, and also covers a supply that shrinks.

A viewer starts on its entitlement, not on the rendition that it will be raised to. That costs a switch, but its first
picture is then one that the system has promised.

## Steps

`match-day.toml` in the simulator, seed 1001, full size.

| Step, each on top of the last | Carried | Played share | Switches |
|---|---|---|---|
| `bb1ba53` | 3,529 | 82.6% | 1,122 |
| Entitlements of 85%; a tenth of the fog is still out of reach | 3,844 | 81.5% | 6,461 |
| Switches in progress do not count against joins, and joins may borrow a quarter of the reserve (half size) | 1,988 of 2,000 | 80.9% | 2,652 |
| Browsers reach nodes behind symmetric NATs | 3,976 | 90.2% | 4,012 |
| Entitlements of 72% | 3,982 | 90.6% | 4,826 |
| 75%, no revocation for a cut, and the player's new link estimator and switch | 3,997 | 90.6% | 4,201 |

The browsers' change alone, on the old edge and with seed 1, gave 3,881 and 89.4%. So reach is worth nine points of
picture, and the entitlements are worth the last 120 viewers, or 450 when the supply is overestimated.

## The controller

An edge acts on its *settled* headroom: what it will have once the joins and switches in progress have ended. A switch
takes a whole stream from the edge for about two seconds, and frees fog slots that nobody has yet taken. The plain
headroom therefore falls after a revocation, and a controller that follows it revokes ever more.

| First version | What happened | Now |
|---|---|---|
| Raises borrow 40% of the reserve while they switch | The headroom stayed negative, so joins waited 10.8 s at p99, and each waiting join caused revocations | The borrowed part does not count against joins |
| No switch counts against joins | After a rendition outage without a forecast, the returning players kept their direct stripes, and 1 of 12 seeds admitted 70 players where 67 fit | Switches are exempt only up to the revocable rate. None of the 12 admits more than 67 |
| A join needs headroom | It waited for a keyframe and a search whenever raises had filled the system | It may take a quarter of the reserve if as much is revocable |
| What a switch fetches counts as repairs | We suspect that switches raised the repair estimate, and so caused further switches. It was not measured by itself | It does not count |
| Any deficit is revoked | The 5% cut cost 4.5% of the picture for 30 s, although the reserve had carried it | A deficit of a quarter of the reserve that appears within 3 s is a cut, and may take 75% of the reserve for a minute. One that grows later is revoked at once |
| The free rate for the next joins is clamped at zero | In a cut, any noise in the join rate revoked a raise at every tick, so the rule above had no effect. Seeds 2003 and 2005 played 87.4% and 86.9% | A deficit leaves revocations to the headroom |
| Revocations at one time take at most 15% of an edge | After the lowest rendition had stopped for 1 s, half of a full system starved for up to 20 s | As many may run as players are starved |
| The highest raise is revoked first | With idle fog and full edges, that freed a fourteenth of its rate | Then those that the edge serves itself go first |

## A supply that shrinks

In `match-day.toml` with half of the homes losing 40% of their upload over 40 s, the capacity falls by 18%. With
entitlements of 85% the raises ran out, and 83% of the viewers had no skip. With 72%, but with any large deficit taken for
a cut, it was 84%. With 75% and the rule above it was 98.9%, at half size and with the player's new switch.

## Picture during a cut, or safety during a decline

A cut takes about 3 s to show at an edge, and revocations start at once. They often keep up with it, so that it never counts
as a cut, and the played share falls from about 91% to 87-89% until the power returns. We tried to wait.

| Rule | Played share in `match-day.toml` | No skip while half of the homes lose 40% |
|---|---|---|
| Revoke at once, unless the deficit exceeds a quarter of the reserve within 3 s | 89.0, 87.2, 89.2, 90.4, 89.0% | 99.9, 92.4, 99.7, 98.7, 99.5% |
| Revoke nothing in those 3 s | 88.9, 90.8, 90.2, 90.9, 91.5% | 93.4, 93.8, 93.0, 92.2% |
| The same, but revoke all if the deficit then grows by 15% of the reserve | 89.0, 87.4, 91.5% | 96.2, 99.0, 92.6, 99.2% |

The rows have different seeds; on two common ones, waiting gained 2.6 and 1.2 points. It meets the aim of 90%, and makes
one viewer in 15 skip in a decline, because the first step of a decline looks like a cut. A skip is worse than 20 s of a
lower picture, so the first rule stayed, until [cheap revocations](switch-in-place.md) removed the conflict.

## Levelling

The report's `far_below_raised` counts the viewers that are two renditions below a raised one although their line would
carry more. With the right forecast it is at most 3 after the surge. With half or twice the forecast, a new viewer starts
on a low entitlement, so about 10 are always in their first seconds there.

During the cut no raise had a budget, and the count grew to 124 and 57. Such viewers may now take half of what the cut has
left, which holds it at 22 and 14. With half the forecast that seed lost 14 carried viewers, and with twice it gained 2.

With half the forecast, about 50 more stay there before the cut. They are probably the viewers on TCP, whose raise
needs four times the headroom of another, so that others take it first. We did not make the others wait for them: where a
tenth of the audience cannot use fog nodes, that would hold everyone at 2,400 kbps for nobody's gain.

## Costs

- Most viewers switch once, a few seconds after they join, and a quarter of them again while the audience grows.
- A viewer is promised less than before: 2,400 kbps instead of 4,000 for most of `match-day.toml`.
- Edges level their own viewers. They agree only because hashing gives each a sample of the same audience.
