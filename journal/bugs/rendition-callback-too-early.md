# The library's rendition callback preceded the previous rendition's last frame

Status: fixed. Area: Ingest and players.

A model tester found it (clients 16, `rendition_callback_precedes_old_frames.py`): no switch was followed by a keyframe.

The splicer learned of a switch only from the next chunk, and held a frame until then. The library now ends the previous
rendition before it calls back. Deferring the callback would have put it after the new rendition's skips, whose sequence
numbers it explains.

`DecoderFeedTest.RenditionCallbackSeparatesTheRenditionsAndAStoppedOneIsALoss` shows it. The script passes, at 5 of 5
callbacks.
