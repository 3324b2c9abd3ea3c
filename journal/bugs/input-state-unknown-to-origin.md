# An origin cannot know headers that were sent before its start, or that radio is deliberate

Status: a documented limit. Area: Ingest and players.

A code review listed these (K24). The repeat at a takeover is [fixed](takeover-repeats-and-corrupts-frames.md).

So is a restart: the origin stores headers that the keyframes lack, and uses them for a sender with the same IP address whose timestamps have
advanced with the wall clock. An encoder that has restarted fails that check, and gives no wrong picture.
`test_restarted_origin_keeps_codec_headers_that_were_sent_once` shows it.

So is the replacement of one of three origins, which could not have served a join as the leader. Origins offer the same record in each status to each
other, and it applies under the same check, so their clocks must agree within 5 s. This costs about 200 bytes per status, and nothing if the keyframes
have their headers. A record that does not fit into the status is omitted. `test_replaced_origins_get_codec_headers_from_the_others` shows it.

| Fault | Why it remains |
|---|---|
| Codec headers that were sent once are unknown if no origin has them | There is no source for them. |
| After a deliberate change to audio only, the input counts as failed until a restart | An encoder that restarts without its video looks the same. A timeout would clear the alert for that fault. |
| Audio that is over 3 s late at the encoder's start is lost in HLS | The video would have to wait longer at each start without audio. |

No fix of the first exists: a slice has neither the picture size, nor the entropy coder, nor the base
quantizer, so the same slices give different pictures with different headers. The other two have the same form. Until the
missing stream arrives, the bytes equal those of an input that needs the opposite response.

The manual states these limits. `test_origin_that_starts_after_the_only_codec_headers_starts_no_viewer` checks the safe behaviour of the first.
