# Players that restart together in a full system are admitted, and then skip for 10 s

Status: open. Area: Admission.

**Found by** random schedule 100000289. In a full system, 48% of the players restart after 1 s, half of them without a leave.
Seven are admitted after 5.5 s, and then skip 160 to 213 chunks each.

**Cause.** Not confirmed. The edges admit them in place of their predecessors, but they get no fog stripes: the fog nodes send
90 Mbps, against 140 Mbps before, and the edges are full. They recover about 15 s after the crash, which suggests that the
predecessors' fog slots stay reserved for the grace period.

**Test.** `scenarios/known-bugs/transient-100000289.toml`.
