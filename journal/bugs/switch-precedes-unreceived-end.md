# After an outage of the origin's link, a switch from a stopped rendition can play a moment twice.

Status: fixed. Area: Renditions.

**Found by** `scenarios/random/random-14000286.toml`, after an unrelated change had moved its course.

**Cause.** The index told an edge that the stopped track ended with chunk 94, while the edge had only received chunk 92. Its offer took
the end from the index, and the successor's keyframe from the time of chunk 92. That keyframe preceded chunk 94.

**Fix.** While an edge lacks the last chunk, it offers only keyframes that reached the origin after it learned of that end. This can
cost one keyframe interval. An edge that has never seen the track live still uses any keyframe of the last 0.6 s.

**Test.** That schedule.
