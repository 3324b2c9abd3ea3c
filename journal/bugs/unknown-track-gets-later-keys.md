# An update with an unknown track id got the content keys of later matches

Status: fixed. Area: Access.

A model tester found it (access 5, `unknown_track_id_gets_keys_of_later_matches.py`): a modified client with an expired token
decrypted 58 chunks of the next match. The edge offered a live track, with its keys, before it checked the match. Repairs
checked no match at all.

Both now pass [the one decision](expired-token-plays-next-match-from-fog.md), and so does each offer when it is sent. There is
no cost. A modified client with a valid token can still evade the stream limit, which relies on players' reports.

A review of the fix found the same mistake once more. A repeated first join was authorized for the stream that it named, but
got the keys of the session's track, which could be of another stream. That admission now ends, and the player joins the authorized stream.

`ViewerAccessTest.UpdateWithAnUnknownTrackGetsNoKeyOfTheNextMatch` and `FirstJoinOfAnotherStreamGetsNoKeyOfTheAdmittedOnesNextMatch`
show them. The script passes.
