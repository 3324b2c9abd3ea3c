# Who holds a fog slot

## Problem

A fog node keeps a silent player's slot for 19 s. On a full system, a player that had crashed and restarted therefore found no slot,
while its predecessor's 20 were idle. A node also did not know whose subscription a ticket was, so one account could fill all slots
of the 256 nodes that a scheduler names to it: about 50,000.

## Options

| Option | Verdict |
|---|---|
| The scheduler tells the nodes to release the predecessor | A further message to 20 nodes, and another player can take the slots first |
| The ticket carries the account and both player ids | 24 bytes for each grant, and nodes could follow an account |
| The scheduler counts each account's slots, and revokes the oldest | It does not learn who leaves, so it would revoke needed stripes of an honest player by mistake |
| The ticket carries a holder id of 4 bytes, and a node keeps one subscription for each holder and stripe (**chosen**) | One rule at the node gives both the takeover and the bound |

The id is a MAC of the lease's viewer id and player id. The scheduler remembers each holder's slots from its requests, at 4 bytes each. A lease
names the predecessor only if an edge has ended that session, and the lookup includes the viewer id, so no account can name another's player.
The successor inherits the id and gets tickets for the same nodes and stripes, although the pool counts them as taken.

## Wrong guess

We assumed that a running player never has two tickets for one stripe, so the newer subscription replaced any older one. In 45 s of match day
with 800 viewers, that revoked 159 needed stripes. A browser's request and its repetition both wait for its handshake, and their answers
overlapped. Its queued subscription and leave message could also arrive after its next subscription. Players now ignore a second grant of
a stripe, and a node replaces only a subscription from before the successor's admission. It accepts two of one session, and refuses a third.

## Limits

- The bound is two subscriptions to each stripe of 256 nodes, for each stream and scheduler. At a full site that is 26 streams' worth.
- A scheduler that has restarted knows a player's slots again after its next request, within 25 s.
- If the predecessor left properly, its slots may be taken. The nodes then refuse, and the player searches as usual.
