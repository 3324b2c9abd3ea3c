# An expired token joined the next match if its stream had a new name

Status: fixed. Area: Access.

A model tester found it (access 15, `expired_token_joins_match_on_new_stream.py`): 88 chunks in 25 s. A stream that had never
ended had no start time, and then every open channel passed.

Joining now needs a token that is valid at that moment, whatever the stream's history
([one decision](expired-token-plays-next-match-from-fog.md)). Recording a start for a stream that has not ended was no option:
a repeated `start-match` would then begin a new match. There is no cost.

`ViewerAccessTest.ExpiredTokenThatWaitsJoinsNoStreamWithANewName` shows it. The script passes.
