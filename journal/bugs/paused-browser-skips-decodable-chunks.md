# After a pause, a browser skips chunks that it could decode

Status: fixed. Area: Delivery.

**Found by** the severe schedule 64300037 with `--features ladder,browsers,cpu_limit,slow_lines`. Browsers are paused for 14 s. About 2 s
after the pause a browser skipped 1 to 7 chunks whose 20 stripes had arrived 0.2 to 1.2 s before the deadline.

**Cause.** `BrowserNetwork` closes a fog node's connection after 5 s without an answer, and does not count an outage of all connections. It
looked for an outage only in its periodic check. After a pause, the messages that had waited for the page came first and hid the outage. So
the driver closed each connection with a request from just before the pause, while the player had renewed its subscriptions on it and relied
on them. The origins' restart in that schedule has no part in it.

**Fix.** `set_time` detects the outage, before any message.

**Test.** `BrowserNetworkTest.APauseOfThePageIsNoSilenceOfAFogNode`, and `random-64300037`.
