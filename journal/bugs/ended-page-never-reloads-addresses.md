# A page between two matches never reloaded cluster.json.

Status: fixed. Area: Page and packager.

**Found by** a model tester. After a site had moved, the page stayed in `ended`.

**Cause.** The reload depended on a notice that is suppressed between matches.

**Fix.** The status has `areServersUnreachable`, and the page also takes the sites of the reloaded file.

**Test.** `test_ended_page_takes_the_sites_of_a_new_cluster_description` in tests/e2e/test_web_recovery.py.
