# `rotate --retire-fog-tokens` with a short overlap locked out running nodes that idled

Status: fixed. Area: Operation.

Two model testers found it (access 12, `rotation_locks_out_idle_fog_nodes.py`, and fleet 11,
`short_overlap_locks_out_idle_nodes.py`).

An idle node learns of a new token at its next check-in, after up to 25 s, and the tokens were retired two overlaps
after the activation. The last step now also waits until 45 s after the activation, which covers a repeated check-in and
the node's wake-up. The default overlap already gives 60 s.

Waiting until schedulers count no outdated node would often be faster. But a thief's node could then delay the step, a
restarted scheduler knows no nodes, and released schedulers have no such count. The cost is that a short overlap no
longer speeds up this step.

`test_idle_box_and_stopped_box_outlast_a_rotation` had hidden the bug with a sync command that waited for the node. It
now runs without it. Both scripts pass.
