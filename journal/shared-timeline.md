# A timeline that all packagers share

**Decision.** The origin divides each stream into periods. Within one, a keyframe's segment number, timestamp and date depend only
on its PTS, on a grid of 2 s. A packager starts by replaying 20 s of the origin's log.

## The problem

Each packager counted segments from its own start (`LadderClock`, last in commit bb1ba53). One that had started 30 s earlier had
lower numbers, so a failover froze FFmpeg. A restart renamed all media, which ended it. A rendition whose PTS were 1,200 s from the
other's got wrong dates, and scene cuts in one rendition made its numbers run ahead.

## Options

A media sequence number is a count, and so is a discontinuity sequence number. A packager that starts late has not seen what they count.
These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Number = PTS / 2 s | Needs no state, but steps back at each encoder restart. FFmpeg discards fragments whose time steps back |
| Number = the chunk's signed origin time / 2 s | Equal in all packagers, but not in all renditions, whose keyframes arrive on either side of a boundary |
| PTS plus its offset from the wall clock, rounded | Two packagers round differently with a probability of jitter / step, and drift makes that certain in the end |
| Packagers copy each other's state | A lone one has nobody to ask, and two that start together need an election |
| A stamp in each keyframe's chunk | Simplest for the packager, but every viewer would pay its bytes, and old players would output them |
| The origin numbers every segment | It sees only keyframes, not the cuts that a long interval forces, and a scene cut would still count |
| The origin states where each period starts, and a grid does the rest | Chosen. About 40 bytes for each period, sent only to packagers |

The origin stores nothing. Packagers echo their position in each poll, as edges echo their key id, so a new leader continues with
the next numbers. Without any packager it starts from the wall clock, at twice the rate of segments, so no name returns.

## Costs

- A keyframe's chunk waits for the next status, at most 100 ms and a round trip, since it could start a period.
- The target duration is 4 s instead of 2 s, because a keyframe interval that does not divide 2 s gives segments of nearly 4 s.
  Low-latency clients follow `PART-HOLD-BACK`, which is unchanged. A client without parts that holds back three target
  durations is 6 s later than before.
- A packager needs an origin that knows about periods.

## Results

| Case | Before | After |
|---|---|---|
| FFmpeg's frames from 5 to 25 s after a failover to a packager that is 30 s older | Frozen | 500 of 500 |
| The same from 10 to 20 s after a restart | It exits | 250 of 250 |
| Date of the last segment minus the wall clock, with PTS 1,200 s apart | Wrong in one rendition | -2.0 s in both |

Through nginx with two packagers, one run each: killing the active one of three origins cost hls.js about 12 frames, with no restart of
the page. Freezing the primary packager with `SIGSTOP` stopped both clients for 13 s, which is nginx's read timeout, and then for 2 s
whenever nginx tried it again. The timeout cannot be lower while a blocking reload may take three target durations. A packager is ready
0.4 to 0.6 s after its start.

In the unit tests, a late packager's playlists equal the first one's byte for byte, for keyframe intervals of 1, 12, 48, 50, 51, 100 and
250 frames, through encoder restarts and a change of leader.

## Wrong guesses

- The segments' bytes were expected to be equal too. The video timestamps are, but each packager lays audio on a sample grid that starts at its own
  first frame, so two differ by up to one audio frame. Equal bytes would need the aligner to restart at each period; it was left.
- A new period started one past the highest segment of any rendition. A rendition that had missed that segment's keyframe by a few frames
  then had a hole in its numbers. A segment now takes the next number if it is off by one, and its length makes up the difference.
- A pause of the input ended the segment, as it does in `fogrelay play`. A packager that replays the log sees no pause, so it
  now ends only the part.
- Any rendition could start a period for drift. The one that lags reaches the limit first, at a keyframe that the other has passed, so one
  segment differed. Only the leading one does now.
