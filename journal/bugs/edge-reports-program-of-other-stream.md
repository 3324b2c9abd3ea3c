# A lone origin that lost its disk relayed the program of a removed stream.

Status: fixed. Area: Ingest and players.

**Found by** a tester. Two multiplex streams had no `track_id`. The first was removed, and the origin later lost its disk. It selected the right program,
and then switched to another channel. No release has this bug; it came with [the edges' reminder](empty-origin-selects-other-channel.md).

**Cause.** The edge reported programs by track id. Without the disk, the ids are the indices again.

**Fix.** The poll also names the stream and the rendition's declared rate, from the catalog of the leader that reported the programs. The origin selects
the track by those two, and uses the id only between renditions with equal rates. Clearing the edge's record when the catalog changes would miss
a change of the configuration during the same restart.

**Costs.** Polls for a multiplex grow by the name and about 8 bytes; other polls are unchanged. An origin whose stream name or declared rate changes together with the loss of its disk gets no reminder.

**Tests.** `LostProgramTest.LoneOriginIgnoresTheProgramOfAnotherStreamWithTheSameTrackId` and `LoneOriginIgnoresTheProgramOfAnotherRenditionWithTheSameTrackId`.
