# Players that restart together in a full system were admitted, and then skipped for 10 s

Status: fixed. Area: Admission.

**Found by** random schedule 100000289. In a full system, 48% of the players restart after 1 s, half of them without a leave.
Seven are admitted after 5.5 s, and then skip 160 to 213 chunks each.

**Cause.** The edges admit them in place of their predecessors, but they get no fog stripes: the fog nodes send
90 Mbps, against 140 Mbps before, and the edges are full. They recover about 15 s after the crash, because the
predecessors' fog slots stayed reserved for the grace period.

**Fix.** The lease [names the predecessor](../explicit-sessions.md#restarts), and the restart takes over its slots.

**Test.** `scenarios/random/transient-100000289.toml`.
