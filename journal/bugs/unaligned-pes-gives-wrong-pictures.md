# Video frames that did not start PES packets gave wrong pictures at a rendition switch.

Status: fixed. Area: Ingest and players.

**Found by** a code review (K23). Its test, with more seeds and codecs, then found the last two causes.

**Causes.**

- The splicer removed a leading picture of an open GOP only if it had PES packets of its own, and a PTS.
- If a keyframe's start code spanned two PES packets, the previous rendition kept that keyframe's first packet.
- `KeyframeFinder` saw only those MPEG-2 pictures that have a sequence header. So a keyframe took the PTS of an earlier
  picture in its PES packet, and the splicer took each PES packet for a picture.

**Fix.** A leading picture is overwritten with its replacement and zero bytes, and loses its timestamps. A longer
replacement gets a further packet. Without a PTS, the picture order count or the picture type identifies it.
`KeyframeFinder` reports every MPEG-2 picture. A separate finder in the splicer was tried first, and left the wrong PTS.

**Cost.** The first few H.264 PES packets after a splice have no length.

**Test.** `test_switch_between_open_gops_in_unaligned_pes_packets_shows_only_source_pictures`, which also passed with 40 seeds.
