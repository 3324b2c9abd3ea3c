# `configure` put `overflow_url` into the public `cluster.toml`

Status: fixed. Area: Operation.

A code review found it. Every fog node and app got the URL, which only waiting viewers with a token should learn. Edges
now read a cluster file of their own if the setting is used. A `[settings]` table in `edge.toml` would collide with one
that the operator passes on.

`test_only_edges_get_the_overflow_url` shows it.
