# Removing or reordering `[[tracks]]` gave logs, keys and controls to other tracks.

Status: fixed. Area: Origin.

**Found by** a code review: K8. The manual had a warning.

**Cause.** A track without `track_id` took its index in the file.

**Fix.** The origin records each name's id in `tracks.json`. A known name keeps its id. A new name at the index of a
vanished one is a rename, unless the list has shrunk, because the default name changes with the rate. Any other name
gets an id that no track has had. One of three origins refuses to start if an id then differs from the index, and prints
the `track_id` values to set: a replaced origin has no record, and would publish one track under another's id.

**Other options.** A hash of the name needs no record, but changes the ids of existing logs, and collides among 256
values.

**Cost.** The record is written at the first start of this release, so a change of the tracks in the same step is not
detected.

**Tests.** `tests/e2e/test_track_ids.py`.
