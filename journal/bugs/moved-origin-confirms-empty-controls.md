# A moved lone origin confirmed empty controls, and a revoked account played

Status: fixed. Area: Access.

A model tester found it. One `deploy` moved the origin and added a site while all other sites were off. A lone origin was a
majority of the origins, even with an empty disk.

An origin without a log or controls now keeps the file `new-origin` until it has caught up. If the site list has changed,
or a peer has any control, the cluster is older than this origin. It then tells its peers not to count it as an origin, so
they need a current server or a majority of all servers. The cost is that such a cluster waits for its sites.

Applying this to every new origin would block a first deployment with half of its sites off. A majority of new sites
still counts as a quorum, because it cannot be told from a first deployment.

`test_origin_with_an_empty_disk_confirms_no_outdated_controls` shows it.
