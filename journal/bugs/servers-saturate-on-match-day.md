# Servers with the real programs' CPU time collapse on match day

Status: open. Area: Delivery.

**Found by** [loading a real edge](../match-day-load.md) with a simulated site's requests, and by [giving simulated servers a CPU budget](../server-cpu-model.md).

**Cause.** One thread of the edge reads every request and queues every feed. It saturates at about 120,000 repairs a second, and a full site sends up to 400,000. Late feeds
then cause more requests. The scheduler's one thread saturates in the kickoff too.

**Fix.** None was tried.

**Test.** `test_real_servers_keep_the_promises_in_the_kickoff` runs the first 25 s of `match-day-real-servers.toml` at a quarter of its size, and is expected to fail.
