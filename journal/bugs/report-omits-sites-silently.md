# `report` and `sessions` omit a removed site or a lost disk, and exit with 0

Status: fixed. Area: Operations.

Model testers found 1 of 4 starts after a site's removal, and 38% of the plays after edges were erased.

**Cause.** The commands asked the operator file's edges, and took each answer as whole.

**Fix.** Edges store [what their records cover](../one-count.md#what-an-answer-lacks). All views name a gap, and the two commands exit with 1.

**Tests.** `RecordGapsTest`, `test_all_views_have_the_players_plays_and_skips`,
`test_all_views_have_the_players_delay_and_name_a_lost_disk`.
