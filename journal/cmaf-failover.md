# A failover with a CMAF source continues by object offsets

## Problem

One test killed the leader of a chunked source, and passed. A reading of `ObjectHistory`, with the faults that MPEG-TS input had shown,
gave eleven tests in virtual time (`CmafFailoverTest`). Nine of them failed:

| Fault | Cause | Change |
|---|---|---|
| The leader was 3 s behind in audio, and that audio was lost unmarked | The search for a start ignored records before the first published one, and records that were over 6 s old | The replay starts at the oldest unpublished record after the last marked gap |
| A rolling restart lost the rest of an audio segment | An origin was ready after 1 s of video, but it joins each representation at a segment start of its own | It is ready once video of its second segment is published |
| A standby that had just started won the election against one with all input | The rank knew only that both had input | An origin that is not yet ready for that reason campaigns last. MPEG-TS had this fault too |
| A successor without the audio claimed a contiguous stream, so the gateway would wait for bytes that never come | Any common record counted as proof | The condition for readiness also decides on the discontinuity |
| A crash as a stalled source resumed lost the first records | The history had expired, so no record was common | It is kept since the last publication, for up to 75 s |
| A source that restarted during a failover lost its `reset`, and viewers kept old bytes under reused names | New records were compared with offsets from before the restart | The comparison covers only the records between two restarts |
| A standby that was behind repeated a switch point | The padding record that carries it has no offset | A switch point that the chain has is removed |
| A failover of over 6 s, and the pacer after a stall, dropped received records | Only MPEG-TS had [late input](origin-media-time.md#late-input) | Both are stored as late input, and `fetch` includes them |

## Media time was the wrong tool

The plan was to set `InputData::media_time` in the pull ingest, and to share the MPEG-TS path. That was not built:

- The origin does not parse segments, so it has one time for each segment of 2 to 10 s. An HLS playlist need not state even that.
- For MPEG-TS, media time is the approximate position for when the bytes differ. An object id and an offset are exact.
- Retention counts at most `max_chunk_duration` for a chunk without media time, so it errs towards a longer log.

## Options

| Question | Choice | Rejected |
|---|---|---|
| When is a standby ready? | Video of its second segment is published: one to two segments after its start | Comparing all objects that start within one published segment is exact also if audio segments are longer than video segments, but takes up to three segments |
| Is this origin's `reset` the published one? | Yes, if their wall times are within 6 s | Comparing the objects' bytes needs 30 s of decrypted stream in memory. A restart that is published twice is safe: viewers forget their objects, and get them again |
| Where does late input end? | It is not searched. Records have offsets, so `fetch` ignores repeated ones | The byte search of MPEG-TS |

No record spans two late chunks, because a lost chunk would otherwise make `fetch` misread the following ones. Late records that
a leader had queued but not stored were at first lost in its crash. Its successor [now stores them](bugs/successor-omits-late-cmaf-input.md).

Two of the tests first passed without the fix. In the rolling restart, the successor was the origin that had restarted first. In the restart
of the source, an unpublished record before the `reset` ended the faulty search in time.
