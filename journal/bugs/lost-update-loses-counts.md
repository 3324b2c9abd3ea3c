# A player's counts of played and skipped chunks were lost with an update that the network dropped

Status: fixed. Area: Accounting.

A code review found it (K10). Each update had only the counts since the previous one, so `status` and `sessions` missed
skips on lossy lines.

While an update with counts is unanswered, later ones to that edge also carry the sums since then. The edge subtracts what
it already has. Simply repeating the counts would double them when only the reply is lost. Earlier releases ignore the
new field. It costs about 17 bytes in those updates, and 24 bytes per session. Counts that were sent to an edge to which
the player never returns can still be lost, because no other edge knows whether they arrived.

`LostUpdatesAndRepliesDoNotChangeTheEdgesCounts` shows it.
