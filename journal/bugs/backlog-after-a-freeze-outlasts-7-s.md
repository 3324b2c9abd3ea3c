# The backlog after an edge's freeze can outlast 7 s

**Open.** `OpenBugNobodySkips7SecondsAfterTheEdgeWasFrozen`.

A lone edge whose reserve is in use freezes for 8 s. No session ends, but the edge has no spare capacity, so its 39 players stay near their deadline. After four
freezes of 8.0 to 8.6 s, the last skips came in the 8th, 7th, 7th and 6th second. The first freeze had 398, 345, 183, 152, 82, 17 and 9 skips in the seconds 2 to 8.

The test had one freeze and allowed 7 s, so it passed or failed with each change of a message. It now has four. It requires that everybody plays after 7 s and that
nobody skips after 9 s, and expects the original limit to fail. A player could jump to the live position once, instead of skipping single chunks; that was not tried.
