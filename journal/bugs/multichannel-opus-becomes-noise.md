# Opus with more than two channels was converted to noise

Status: fixed. Area: Ingest and players.

A model tester found it (clients 12, `surround_opus_becomes_noise.py`): the AAC was never silent, and had no tone.

Only the PMT's extension descriptor says how many streams an Opus packet has, and nothing read it. The demuxer now makes
an identification header of it, for the decoder and for FFmpeg's parser, which checks each packet against it. The table
of mappings was checked against FFmpeg's muxer and demuxer, and not against the ETSI text.

An explicit or unknown mapping is named in `status` and `media_limits`, and omitted from HLS. That includes FFmpeg's own
6.1, for which it writes no usable code; the test for seven channels failed for that reason and was removed. The codes
for uncoupled channels are implemented, but no encoder here produces them.

`test_multichannel_opus_keeps_its_sound_and_its_silence` and `test_opus_with_an_unknown_channel_mapping_is_omitted` show
it. The script passes.
