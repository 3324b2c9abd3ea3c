# A rendition that the browser could not decode also excluded the higher ones.

Status: fixed. Area: Page and packager.

**Found by** a code review. It needs a ladder with HEVC between two H.264 renditions, and lasted until the match ended.

**Cause.** A player could give its edge only a maximum bitrate, and the edge chooses any rendition below it.

**Fix.** `PlayerUpdate` lists the excluded tracks, and the edge skips them in every switch. An entitlement to such a track
counts as one to the next lower track. An edge of an earlier release still gets the former ceiling. Declining the offers in
the player was rejected, because the edge would count it as a lowered viewer for the whole match.

**Cost.** One optional field in the updates of such a player.

**Test.** `RenditionExclusionTest` and `test_undecodable_rendition_leaves_the_higher_ones_available`.
