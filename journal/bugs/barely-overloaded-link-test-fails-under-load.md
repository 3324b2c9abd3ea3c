# The test of a barely overloaded uplink failed twice on an overloaded machine.

Status: fixed. Area: Tests.

**Found by** CI, twice in a row, beside simulations and at a load average of 85 to 150 on 32 cores. Once the household's p95 was 26.5 ms, and once the
node had not yielded after 2 s.

**Cause.** Not traced. We suspected the fog node's new rule for omitting stripes, but the code from before and after it each passed 21 of 21 runs, 14
of them beside 26 busy processes, with the same figures: a p95 of 5 to 20 ms before, and 8 to 23 ms after. The flow overloads the link by only 2%, and
its sender omits the packets that it is over 10 ms late for, so delays of the host probably remove the overload.

**Fix.** The test has the marker `quiet_host`, and runs after the other parts of `make test`. Its limits and its workload are the same.

**Test.** `test_household_flow_waits_under_25_ms_on_a_barely_overloaded_link`.
