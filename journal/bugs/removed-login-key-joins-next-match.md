# A token whose login key was removed joined the next match

Status: fixed. Area: Access.

A model tester found it (access 2, `removed_login_key_joins_next_match.py`): 93 chunks in 25 s, while a new process with the
same token got `wrong key`. An open channel kept only the token's `exp`.

The channel now also keeps the version of the login keys that verified it. If that has changed, the token
[joins no match](expired-token-plays-next-match-from-fog.md): the edge closes the channel, and the next handshake verifies
the player's present token and names the cause. A viewer who is watching is not affected.

Storing each token and verifying it again would take up to 160 MB and seconds of an edge's main thread for 40,000 viewers.
Handshakes are already rate-limited and deferred. The cost is one more handshake at `start-match` for each viewer whose token
was last presented before any change of the key set, an added key included.

`ChannelTest.TokenOfEarlierLoginKeysJoinsNoMatchAndEndsNone` and `test_token_of_a_removed_login_key_joins_no_further_match`
show it. The script passes.
