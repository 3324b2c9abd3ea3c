# A page in the back-forward cache kept its bandwidth.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The edge held the session for the grace period.

**Cause.** The player ignored a `pagehide` event with `persisted`.

**Fix.** It leaves then, and joins again at `pageshow`.

**Test.** `test_page_in_the_back_forward_cache_leaves_and_joins_again` in tests/e2e/test_web_recovery.py. It dispatches
the events itself, because Chromium reloaded the page after a real navigation back.
