# A period without video ended FFmpeg clients of HLS

Status: fixed. Area: Ingest and players.

A model tester found it (clients 13, `rtmp_audio_first_ends_hls_client.py`), with a publisher whose audio started 100 ms
before its video.

FFmpeg's client keeps the tracks of the first initialization section. Without video, the audio had the track id 1, and
was decoded as H.264. The RTMP remuxer likewise gave it the video's PID.

Audio now keeps its id and its PID. Delaying the RTMP announcement would have hidden only this trigger, and not a radio
period or an audio-only rendition. Separate audio renditions keep the id 1, so their bytes are those of the previous
release. An FFmpeg client that starts in a period without video still cannot add a track later.

`test_audio_keeps_its_mp4_track_id_in_a_period_without_video` shows it. The script passes, with 275 frames.
