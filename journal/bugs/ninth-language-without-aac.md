# `add_aac_audio` omitted the ninth language

Status: fixed. Area: Ingest and players.

A model tester found it (clients 21, `ninth_language_gets_no_aac.py`).

The origin used the player's demuxer, with its limit of 8 audio streams for HLS. The limit is now a parameter, and the
origin has none. The PMT's 1,024 bytes still limit the streams, to about 45 languages.

`test_origin_adds_aac_for_nine_languages` shows it. The script passes.
