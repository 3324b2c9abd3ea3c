# On a full cluster of several sites, restarted players lost their admission.

Status: fixed. Area: Delivery.

**Found by** two model testers, after [the first fix](restart-loses-admission-when-full.md): players that restarted together, and
10 of 10 single restarts on 16 sites.

**Cause.** A leaver's fog slots went to a player with direct stripes at another edge. The bandwidth was then free there, while the
restart needed a whole stream at its own edge. If many left, the edges also divided the fog supply by the few remaining players,
and together counted it twice.

**Fix.** A restart that inherits a reservation needs no room at its edge. Like a player with a lease, it takes stripes from any of
its edges, which have covered the held bandwidth through their headroom reports.
An edge keeps its share of the supply while over a tenth of its entitlements are held.

**Cost.** At first the other edges [admitted waiting viewers into the same bandwidth](restarts-overcommit-full-cluster.md).

**Test.** `FullClusterRestartTest`.
