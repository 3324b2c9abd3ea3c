# Interruptions in the page

**Decision.** The page measures a stall in media that `play` has received, not in wall time. It
therefore restarts only when there is something new to play.

## Problem

A 2 s timer restarted the engine whatever the cause. With a stopped encoder, each restart replayed the
last second of HLS. A restart also ended the viewer's pause, and a hung `play` looked like a decoding
failure. Now `live_duration_ms` drives the timeouts, a restart copies the picture to the poster, and
`interruption` names the present cause. The message is a popover in full screen, because only the top
layer is drawn above the video there. That keeps the browser's own controls.

## The freeze after a cold start

With HLS and the match clock, Chromium froze for 2.4 to 2.8 s in 6 of 6 starts, and with the new timeout
for over 4 s. The log of hls.js showed the parts of the first segment being loaded in a loop.

| Attempt | Result |
|---|---|
| Mark every part of a batch as loaded | A wrong guess: 5 of 6 starts froze. |
| hls.js 1.6.19 | No freeze in 4 starts, but it remaps timestamps at short parts, and streams with B-frames froze for 0.8 s. |
| A stack trace where the parts are cleared | Version 1.7.5 treats media sequence number 0 as absent, and evicts the segment that it has just appended. |
| Start the media sequence at 1 | Chosen: no freeze in 6 starts. It also serves other pages that use hls.js. |

## Splices

At a discontinuity, hls.js places the first DTS of the new period at the last PTS of the old one. With
B-frames that shifts the timestamps by 80 ms, and Firefox discarded the rest of the keyframe interval:
152 frames in 10 s with a splice every 5 s. Our timestamps are continuous, so the page removes the tags
before hls.js parses the playlist: 245 frames. A keyframe also no longer takes over the duration of a
removed frame, which made it overlap its successors. Chromium's gaps of up to 1.5 s ended with that.

## Separate audio renditions

hls.js aligns an audio playlist to the video by program date. The date steps after a pause, so the
audio was misplaced by the length of the pause, and the picture froze for 2 s shortly after resuming.

| Attempt | Result |
|---|---|
| Restart hls.js after each pause | A wrong guess: the same freeze. |
| Remove the dates from the audio playlist | Worse: freezes of up to 4.6 s, and one without a pause. |
| Play the first language from the main playlist, which has both tracks | Chosen. Other languages got [a later fix](bugs/second-language-freezes-after-pause.md). |

## A decoding error that the page did not see

With 8 browsers on 3 cores, 3 of 8 streams with bit errors restarted more than once. An append had failed before the element's
error event was dispatched. hls.js then reloads the element, which cancels the event, and meets the same error again. The page now
omits that reload while the element has an error. The race then occurred 7 times in 24 runs, and caused no reload.

In the same conditions, 2 of 8 starts in an open GOP ended in transcoding. The browser had fallen 1.5 s behind, so the page sought
into a later GOP, and only the first has a [version for starting](open-gop.md). [That entry](open-gop.md#seeks) has the fix. Pausing `play` for 0.5, 0.9 and 1.2 s
caused no such seek in 6 runs.

## A segment's last part

A GOP of 25 frames has parts of 8, 8, 8 and 1 frames. If the playlist with the last one arrives while hls.js appends the
third, it takes the segment for complete, and loads nothing until the page seeks 2.4 s later. The first guess was our
own marking of buffered parts, but the stall also occurred without it. Runs of 12 to 14 s with B-frames:

| Option | Result |
|---|---|
| Before | The stall in 4 of 24 runs |
| **Deliver playlists only between parts** | In 0 of 36. On busy cores, one run omitted a last part without a stall, since the next segment was already listed, and one sought after hls.js's worker took 0.9 s to start. The page no longer uses that worker |
| Also cut each playlist after the segment that it completes | With 0.5 s of delay per playlist, the extra reloads caused restarts in 10 of 10 runs, against 0 of 5. Removed |
