# A token for one stream played another after the origin renamed the track's stream

Status: fixed. Area: Access.

A model tester found it (access 4, `token_for_one_stream_plays_another.py`): 123 chunks of `Final` with a token for
`Semi_final`. The edge skipped the check if the session's track had the requested track's stream. They were one object.

The channel now keeps the id of the stream that the viewer [has joined](expired-token-plays-next-match-from-fog.md), so a new
name needs a valid token that lists it. Any other player is told that its match has ended. The restarted origin
[omits the keys](content-key-decrypts-next-match.md) that it holds. The cost is that a rename in the middle of a match stops
viewers whose tokens have expired.

`ViewerAccessTest.RenamedStreamNeedsAValidTokenThatListsIt` shows it. The script passes.
