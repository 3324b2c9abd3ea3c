# After the loss of a site and of a lone origin's disk, nobody was admitted, and `set-sites` refused to remove that site.

Status: fixed. Area: Operation.

**Found by** a model tester of 0.4.0 (K66): all servers restart, and one of two sites is gone.

**Cause.** The remaining site waits for the controls of a majority. That wait cannot be dropped: the site cannot tell this case from one in which it was off, or got an old backup, while the others took a revocation. Only the operator knows that the other site is gone for good.
But `set-sites` required a ready edge, and an edge that waits is not ready.

**Fix.** `set-sites` also accepts an edge that waits for the controls. With the new list all servers answer, so they admit viewers under the controls that the site has stored.

**Test.** `test_set_sites_ends_the_wait_for_the_controls_of_a_lost_site`.
