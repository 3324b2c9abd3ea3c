# A player with an expired token watched the next match from its fog nodes

Status: fixed. Area: Access.

A model tester found it (access 3, `expired_token_plays_next_match_from_fog.py`). After `end-match && start-match`, four of
four unmodified players played all 187 chunks of 50 s. They had missed the end. The edge closed their channels, but the fog
nodes and the two content keys that they held sustained them.

This and six other finds had one cause: nothing said which match a viewer had joined. Edges compared the token's `exp`
with a start time, in two of the places that give something out.

## The fix

A match is now a `MatchId`: the stream's id and a serial ([how it is counted](fast-clock-locks-out-viewers.md)).
`authorize_viewer` is the one decision. A viewer has joined the match on this channel, or shows a lease for it, or joins it
now with a token that is valid under the present login keys and lists the stream. The edge calls it for updates, repairs,
audits, admissions from the queue, announcements, offers of a switch, and four times a second for direct stripes. The
scheduler gives no ticket for a lease of an earlier match. The origin [changes the key](content-key-decrypts-next-match.md).

A player of an earlier match whose token the edge cannot accept gets `StreamError::ended`, which is true. Released players
already end their session on it, and join again with their token. A player whose token is valid on its channel continues.

## Options

| Option | Verdict |
|---|---|
| Stop the player at every denial | Released players would still leak, and one edge's wrong clock would stop viewers |
| A longer lease | Released players accept only 82 bytes |
| The serial in the low 20 bits of one expiry time, and a marker in the other | Chosen. A released server reads times that are up to 1.05 s off. One old lease in a million has the marker by chance |

A wrong guess: every lease now names a stream, and I took a track without a stream for one that nobody may see.
`RaisedViewerLeavesAStoppedRenditionAtItsEndForTheAdmittedOne` failed, because a restarted edge does not know the stream of
a stopped rendition. The catalog now names those too.

## Costs and limits

- A released edge's leases have no serial, and are [judged by their time](released-edge-lease-ends-running-match.md).
- A valid viewer whose channel was opened by a lease sees `ended` after an immediate change, and joins again within 5 s.
- Fog nodes know no matches, and schedulers no catalog. A modified player can still get ciphertext that it cannot decrypt.

`ViewerAccessTest.OnlyAValidTokenFollowsAMatchChangeThatPlayersHaveMissed` and
`test_expired_token_does_not_follow_an_immediate_change_of_the_match` show it. `ChannelTest.EachMatchNeedsAValidToken` and
`LeaseIssuerTest.LeaseOpensChannelsOnlyForItsMatch` replace the tests of the start time, and of leases for all streams. The
script passes: 0 chunks, and 188 for the valid token. It also passes with the players of both releases.
