# After a pause of all edges, repairs hold their backlog near 0.5 s for several seconds.

Status: open. Area: Delivery.

**Found by** `test_repairs_do_not_sustain_the_backlog_of_a_pause`, which allows 0.5 s from 8.7 s after the pause. Its seed began to fail after changes that do not touch repairs.
Of seeds 1 to 8, one exceeds the limit at `21c79a8d` and three at `e658453a`. Eight seeds cannot tell those rates apart.

**Cause.** It is the second cause of [the repair storm](repairs-delay-direct-stripes.md). An edge with a backlog lets no fog node omit stripes, so full nodes stay late. Their players request those stripes, which takes three quarters of the
edges' spare egress. Almost nobody skips in that time.

**Attempts.** That entry lists them, and each only shortens the backlog.

**Test.** That test is expected to fail, with its limits unchanged. `test_backlog_of_a_pause_falls_below_the_limit_by_the_end` still detects the original storm, which lasted 21 s.
