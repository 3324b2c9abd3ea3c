# After a change of account near a failover, a player replayed chunks and logged others twice or not at all.

Status: fixed. Area: Access.

**Found by** a model tester, by reading and then with three origins: 2 of 8 players played 5 chunks out of order, and logged
about 90 played chunks as skips.

**Cause.** After a contiguous failover, the latest keyframe is in the previous epoch, and the new session starts there.
`MatchFollower` recognized a repeated chunk only within the latest epoch. If the new session started in a later epoch instead,
the end of the earlier one got only a `gap`.

**Fix.** For the playout deadline and 5 s after a session, every lower sequence number is a repetition. The limit lets a
player follow an origin that has lost all state and starts a lower epoch. The new session also names the earlier epoch's last
chunk, up to which the player logs skips. Two failovers between the sessions still leave a `gap`. It costs nothing.

**Tests.** `ViewerAccessTest.NewSessionRepeatsNoChunkOfThePreviousEpoch` and
`EachChunkIsLoggedOnceAcrossAnAccountChangeAndANewEpoch`. The second did not show the replay with its lone origin.
