# `preflight` passes with a site that homes do not know, and `drain` then closes the only edge that they know.

Status: fixed. Area: Operation.

**Found by** a model tester, who moved a site, or added one and restarted the others, and left out `set-sites`.

**Cause.** The commands guessed the announced list from the oldest list of any running server, and compared only ids.

**Fix.** An origin reports the announced list: the signed one, or else that of the first deployment. It has a digest of each site's addresses, which the commands compare with the site's own.
A second tester found that a moved origin lacked the first list, so `deploy` now keeps it and installs it on later origins.
The guess remains only if no origin has either list: 0.4.0 deployed the cluster first, `set-sites` has never run, and all origins have moved.

**Test.** `KickoffTest.FailsWithASiteThatEveryServerButNoHomeKnows`. The tester's script passes.
