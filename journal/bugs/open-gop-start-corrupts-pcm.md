# PCM macroblocks in CAVLC were corrupted where a browser started in an open GOP.

Status: fixed. Area: Ingest and players.

**Found by** a code review (K23). With x264 at a quantizer of 4 and a square of noise, FFmpeg reported invalid macroblocks.

**Cause.** Removing marking operations shortens a slice header, and PCM samples are byte-aligned. Only those of an intra slice's
first macroblock were realigned.

**Fix.** `find_pcm_padding` parses the macroblocks of each rewritten CAVLC slice. It ended exactly at the stop bit in all 4,160 slices of
64 x264 configurations, with 6,011 PCM macroblocks, MBAFF and four chroma formats. FFmpeg exposes no such parser, and the browser player
has no FFmpeg. Padding the header to its old length was rejected: a longer PPS id or slice type adds only an even number of bits.

**Cost.** About 50 ms per MB, for the few rewritten slices of each open GOP in CAVLC.

**Wrong guess.** The first test stream, with a keyframe every 24 frames, passed without the fix. One with 25 fails.

**Test.** `test_a_strict_decoder_can_start_in_each_open_gop`, with `pcm` and `interlaced_pcm`.
