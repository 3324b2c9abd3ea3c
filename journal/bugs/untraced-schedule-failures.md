# Some random schedules break rules of admission and timeliness for unknown causes.

Status: open. Area: Delivery.

**Found by** the simulator. [The report](../reports/failing-schedules.md) has the rate of each rule.

**Cause.** Not traced. The five mild schedules that break `window_p99_over_3_s` fail alike at `35814f7`, so they do not
depend on chance. In one earlier `direct_stripe_revoked` (10000491), the edge revoked 2.05 s after its capacity had
returned, where 2 s are allowed. The run of `national-match-day.toml` with 16 sites breaks three rules, and is not traced either.

**Fix.** None was attempted.

**Test.** The schedules `*-1200*.toml` in `scenarios/known-bugs/` are expected to fail, one for each rule.

`random-810133` passed until other fixes changed its course, and now shows [a request 59 ms late](late-requests-to-edges.md).
It moved to `scenarios/known-bugs/` unchanged. Two expected failures stopped failing without a fix, and got other seeds.
