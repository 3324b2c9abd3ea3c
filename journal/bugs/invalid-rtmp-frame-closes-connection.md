# One invalid RTMP frame closed the connection

Status: fixed. Area: Ingest and players.

A model tester noted it as a lead, for a wrong NAL length and for AAC without a sequence header.

Every error of the remuxer ended the publisher, and FFmpeg does not reconnect. Such a frame is now omitted, with one
warning for each stream. Video without codec headers and an unsupported codec are still refused, since nothing of them
would ever play.

`FlvRemuxerTest.OmitsOnlyAFrameWithAWrongNalLengthAndAudioWithoutHeaders` shows it.
