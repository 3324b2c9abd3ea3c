# A new token that listed the stream was ignored for 5 minutes

Status: fixed. Area: Access.

Model testers found it (access 8, `renewed_token_ignored_for_five_minutes.py`; web 5, `new_token_ignored_after_stream_denial.py`).
The refusal of a stream leaves the channel open, and an open channel presented a viewer's token only every 5 minutes.

A changed token now goes with the next message, which a waiting player sends at once. The same mistake was on the server: beyond
2,000 renewals a second, it acknowledged a token without verifying it. It now leaves it unacknowledged, and the player repeats it.
The refusal also counts as `not entitled`, and sets `player_access_denied`, so a page asks for a token by itself. The cost is one
verification for each new token.

`ViewerAccessTest.NewTokenThatListsTheStreamAppliesAtOnce` shows it. Both scripts pass; playback starts after 1.7 s.
