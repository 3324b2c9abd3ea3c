# An origin cannot know headers that were sent before its start, or that radio is deliberate

Status: open. Area: Ingest and players.

A code review listed these (K24). The repeat at a takeover is [fixed](takeover-repeats-and-corrupts-frames.md). For the
others no fix was built.

| Fault | Why it remains |
|---|---|
| Codec headers that were sent once are unknown to an origin that starts later | Stored headers may be those of another encoder, and would give a wrong picture without a message, where there is now none and a message. |
| After a deliberate change to audio only, the input counts as failed until a restart | An encoder that restarts without its video looks the same. A timeout would clear the alert for that fault. |
| Audio that is over 3 s late at the encoder's start is lost in HLS | The video would have to wait longer at each start without audio. |

`test_origin_that_starts_after_the_only_codec_headers_plays` shows the first, and is expected to fail.
