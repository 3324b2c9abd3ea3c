# An edge repeats a lost admission after the room for it has gone

Status: open. Area: Delivery.

A random schedule with `ladder,browsers` found it while we tested [the admission of a kickoff's last joins](../kickoff-admission.md). That change exposed it: the schedule passes with the earlier rule, which
stopped joins sooner.

Three edges are overloaded, and the others' idle egress covers their players. One of those admits a player, as the promise allows, and by our reading of the trace its answers are lost. All edges then lose the origins for 0.3 s,
so none counts as room. The player repeats its request, and the edge repeats the admission, which breaks `admitted_during_overload` once.

Stopping joins after 150 ms without an origin's status did not fix it, because the admission was older. An edge withdraws an unconfirmed admission only after 1.5 s, since the player may have it. The next thing to try is
to leave such a request unanswered while joins are stopped. `random-8810017` in `scenarios/known-bugs` shows it.
