# A viewer behind a policer is occasionally reported as lowered for lack of capacity

Status: open. Area: Accounting.

**Found by** a model tester, in the setup of [policed-viewer-keeps-skipping](policed-viewer-keeps-skipping.md). On an idle cluster, the
player's event had the reason `shortage`, and `sessions` said "the service lacked capacity". After that fix, 48 players had 6 such records.

**Cause.** If the policer drops one edge's direct stripes and passes another's repairs, `DeliveryMonitor` takes the first edge for failed.
Loss without a usable home edge counts as a shortage.

**Attempt.** Omitting the link estimate until the player had changed its home edge removed the records of 48 players, but they skipped 1,605
chunks instead of 748. That preceded the other fix, and such runs vary widely. It was left out, because its effect on real black holes
is unknown.

**Test.** `PolicedLineTest`. With two sites, 8 fog nodes and a round trip of 0.4 ms, 2 of 300 policed
players in `SmallCluster` show it.

**In 0.4.0** none of 250 trials shows it, so the test is an ordinary one. No change aimed at its cause, which may still exist.
