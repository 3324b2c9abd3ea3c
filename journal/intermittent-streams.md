# Streams that reach the edges only now and then

## Problem

Only edges report streams, and one contact yields content keys for 5 to 10 minutes. With a firewall that let 4 players at a time reach the edge,
12 unmodified players shared a limit of 4 for the whole 120 s of a run, and 24 for 12 minutes.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Count a stream until it leaves or its keys expire | A crashed app never leaves, so its viewer's next stream would be stopped for up to 10 minutes |
| A player stops without an edge | Ends the playback through an outage of the edges, and players of 0.4.0 would not do it |
| Schedulers claim the players whose reports they get | The firewall blocks them too |
| Drop the rule that the earlier streams were heard in the last 7 s | Stops a player that returns from an outage as its account's only stream |
| Count an earlier stream that was silent too, and was heard during the later one's silence | Chosen. No message changes |

The later stream's silence does not count if its home edge reports a new admission after it, because the player has not played then. A stream that is
stopped under this rule did run for over 8 s beside the earlier ones, so the rule delays a verdict and adds none.

A contact can end before its verdict arrives. The edge therefore keeps the verdict for an hour, and not a minute, and denies the next contact.

## Cost

A scheduler remembers a limited account's ended streams for twice the key interval plus 30 s, and not 30 s. Each takes 64 bytes, within the same limit of a million.

## What remains

A player that is restarted for each set of keys, and never contacts an edge again, looks like a crashed app until those keys end. Only the fog nodes
see it. They know no account, so stopping it would take a new message from the schedulers to them.
