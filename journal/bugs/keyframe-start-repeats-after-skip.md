# After a skip, MPEG-TS output had the first bytes of a keyframe twice if it started inside a PES packet.

Status: fixed. Area: Ingest and players.

**Found by** a code review (K23). A decoder received a truncated copy of the keyframe before the whole one.

**Cause.** The [preamble](../random-access-points.md) of such a keyframe ends with its first bytes, which a reader that was already
playing has received.

**Fix.** `WholeFrameCursor` still holds those bytes, and overwrites them with zeros. Omitting them from the preamble instead would put
new parameter sets into the middle of a slice.

**Cost.** None. Streams whose keyframes start PES packets are unchanged.

**Test.** `test_keyframe_inside_a_pes_packet_is_output_once_after_a_skip`.
