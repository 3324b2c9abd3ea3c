# Origins that stall twice a second never replace a failed leader

Status: fixed. Area: Origin.

**Found by** the schedule 100120393 (K8), in which the leader is cut off for good, and the other two origins run for 16% of each 500 ms.
Nothing was published for 46 s. With 70% of each period it was the same, and with a period of 100 ms the failover worked.

**Cause.** After any stall of over 100 ms, a standby restarted the timeout of its leader, which is 500 ms, and the delay of its campaign.
With a stall in each 500 ms, as under a cgroup's CPU quota, neither ever expired.

**Fix.** Both timers now only omit the stall. The stream resumes after 0.7 s at 70% of the CPU time, and after 4 s at 16%. A standby still
waits at least as long in real time as the leader's lease assumes.

**Test.** `FailoverTest.StandbysThatStallTwiceASecondReplaceAKilledLeader`, and `random-100120393`.
