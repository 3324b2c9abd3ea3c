# If the leader gets `end-match` late, players play or log chunks from after the command.

Status: a documented limit. Area: Delivery.

**Found by** the simulator, and a tester on real processes: 25 chunks of the break were logged when the origin missed both commands, and 14 were
played when an edge missed `end-match` too. An origin that was cut off from everything also kept its key.

**Cause.** A match had two authorities. Edges ended it at the command, and the leader tried to date its record back.

**Fix.** None is possible for the old meaning; [one authority](../match-authority.md) has the proof. A match now ends at its committed record, so
those chunks belong to it, and the command says that the request is pending.

**Test.** `LateLeaderTest.ExpiredViewerReleasesExactlyTheChunksBeforeTheCommit`, which replaces four expected failures.
