# Servers with the real programs' CPU time collapse on match day

Status: fixed. Area: Delivery.

**Found by** [loading a real edge](../match-day-load.md) with a simulated site's requests, and by [giving simulated servers a CPU budget](../server-cpu-model.md).

**Cause.** One thread of the edge reads every request and queues every feed. It saturates at about 120,000 repairs a second, and a full site sends up to 400,000. Late feeds
then cause more requests. The scheduler's one thread saturates in the kickoff too.

**Fix.** The edge and the scheduler read on further threads, and players have a [request budget](../request-budget.md). The collapse itself came from fog nodes, which took the servers'
input queues for a queue on their own uplinks, and shed their players. An edge now gives them no delay sample while its input waits.

**Test.** `test_real_servers_keep_the_promises_in_the_kickoff` runs the first 25 s of `match-day-real-servers.toml` at a quarter of its size.
