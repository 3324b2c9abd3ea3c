# H.264 over RTMP that had no IDR picture never played

Status: fixed. Area: Ingest and players.

A model tester found it (clients 6, `rtmp_open_gop_never_starts.py`): 0 bytes, and a log line that denied the codec
headers.

FFmpeg's `h264_mp4toannexb` inserts the parameter sets only before IDR pictures. The remuxer now puts them before the
first frame after each sequence header, and the scanner attaches them to the keyframes. Repeating them at each keyframe
would have overridden parameter sets that a publisher changes in its frames.

The first version did so before an IDR picture too. Two existing tests then failed: once the filter has seen parameter
sets in a frame, it adds none until a non-IDR picture. So an IDR frame is left to the filter.

`test_rtmp_with_open_gops_and_no_idr_picture_plays` compares the decoded pictures. The script passes, with 401 frames.
