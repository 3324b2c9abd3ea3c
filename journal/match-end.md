# The end of a match

## Problem

When the encoder stopped after the final whistle, every viewer read "the broadcast is interrupted at its source.
Playback resumes automatically", and kept a lease and 20 subscriptions. An outage and an end look the same to every
node, so only an operator can tell them apart.

## Where the state lives

| Option | For | Against |
|---|---|---|
| A flag in the origin's signed catalog | One writer, and no edge can miss it | It needs a running leader. Between matches the encoder is off, and origins are under maintenance |
| A stored control on each edge (chosen) | It works without origins, and outlasts restarts like every other control | An edge that was down misses it |

Only the second was built. Its danger is an edge that missed `start-match` and returns in the 60th minute: it would tell
its share of the audience that the match is over. So such an edge answers as an *unavailable* one, with a cause. The
player moves on, as it does from a draining edge, and believes the end only once a second edge confirms it, or no other
edge is usable. Asking all four would triple the handshakes of 12 million players at the same instant. A player that is
not admitted asks all its edges anyway, and needs all to agree. `StaleEdgeTest` turns each of three edges stale in turn:
no player ends or skips.

## What the player does

A session that merely paused would have to log every chunk between two matches as skipped. Resetting the assembler, the
gap log, the rendition state and the lease one by one would touch every part of the player. `MatchFollower` instead
shuts the whole session down, which also sends its last receiver report, and creates a new one after a random 0 to 5 s.
That one waits like any new viewer. The first chunk of the next match is marked as a discontinuity. The cost is one
virtual call per packet, and the player's own metrics restart at zero with each match.

The match-day test found what that loses: the lease. After a rotation of the login key, every viewer read "The match has
ended" for under 5 s, and then "Access is denied". Any token that expires during a match would do the same. Keeping the
lease would admit its holder to the next match ahead of the queue, so the denial was held back for 10 minutes instead. That
hid it while the next match played. The next session now presents the lease only as proof of access; see [playback-log](playback-log.md).

`fogrelay play` does not exit at the end. A set-top box or the operations page should show the next match, and a
recorder can stop at the `ended` event.

The session ends at any chunk, so a recording ended inside a frame. With a ladder the splicer holds that frame, and now drops
it. With one rendition, holding it would delay every viewer by a frame for the sake of the last one, so a file is
truncated instead.

## Switching encoders

A backup already took over from a dead primary. A one-shot "switch now" would not be idempotent: repeated for an origin
that missed it, it would switch the others back. The control therefore stores a *preferred address*, which the command
looks up. An unplanned takeover cannot wait, and starts in the middle of a GOP; a planned one waits for the backup's
keyframe. A preferred encoder must send for 2 s first, or one that keeps crashing would take the stream down each time.
