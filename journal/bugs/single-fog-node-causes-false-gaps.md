# A player with one fog node logged gaps during a drain, although it played every chunk

Status: fixed. Area: Ingest and players.

**Found by** a model tester. Six players logged up to 20 gaps in four drains, and no skip. With two fog nodes each, they logged none.

**Cause.** A player assumes missed chunks if its edge is unavailable and no chunk has become known for 1 s. That takes an edge or two fog
nodes, so the chunks of a single node played without counting.

**Fix.** A played chunk counts too.

**Test.** `SubscriptionTest.ChunkFromASingleFogNodeShowsThatTheStreamOutlastsTheEdge`.
