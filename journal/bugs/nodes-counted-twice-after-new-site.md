# Fog nodes that were off while a site was added counted twice in `status`

Status: fixed. Area: Operation.

A model tester found it (fleet 23, `added_site_counts_nodes_twice.py`). A scheduler decided only once, when a node went
offline, whether it was that node's first scheduler.

It now ranks each node again after a change of the site list, 200 per sweep, and counts an offline node only if it is
still the first. It keeps the entry, so `fleet list`, which takes each node's latest check-in, still has a node that
never returns. `status` does not count such a node.

A running node that moves between schedulers still counts at both for a minute (K27). An exact count would need every
node's id in each poll, so `status` now says how many nodes it may count twice. I first exported that as a metric, which
exceeded the existing test's limit of series; it is a member of the status instead.

`FogNodeRegistryTest.OfflineBoxStopsCountingWhenANewSiteBecomesItsFirst` shows it. The script passes.
