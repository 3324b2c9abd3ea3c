# A match ended inside a frame, and the next one started before its keyframe

Status: fixed. Area: Ingest and players.

A model tester found the start (clients 15, `next_match_starts_before_keyframe.py`: 3 of 725 frames were corrupt), and a
code review the end (K23).

The outputs treated the end of a match as a skip, after which every byte passes. The HTTP server and the browser's
module were not told at all. Each now restarts at a keyframe.

With one rendition, only a file lost its truncated last frame, by `ftruncate`. Bytes in a pipe cannot be taken back, so
`WholeFrameCursor` holds the frame in progress for files, pipes, `/stream.ts` and the library. Holding it in the splicer
would have been less code, but would also delay HLS and the pages, which drop that frame anyway.

The cost is one frame interval of delay for those outputs, as a ladder already had, and a copy for each HTTP reader. If
the encoder stops, its last frame follows after 2 s, and is omitted if the match ends sooner. A frame is taken to start
with a PES packet, so other streams can still end inside one.

`PlayOutputTest.EachMatchInAPipeStartsAtAKeyframeAndEndsOnAWholeFrame`, `TsBroadcasterTest` and `DecoderFeedTest` show
it. The script passes.
