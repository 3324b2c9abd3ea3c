# A rendition that the browser cannot decode also excludes the higher ones.

Status: open. Area: Page and packager.

**Found by** a code review. It needs a ladder with HEVC between two H.264 renditions, and lasts until the match ends.

**Cause.** A player can give its edge only a maximum bitrate, and the edge chooses any rendition below it.

**Fix.** None was built. The protocol and the edge's allocation would need a set of excluded renditions for each player.

**Test.** `test_undecodable_rendition_leaves_the_higher_ones_available` is expected to fail.
