# After 128 stream names, a match's fog bytes were stored as (unknown).

Status: fixed. Area: Accounting.

**Found by** a model tester (`export_loses_match_after_128_streams.py`): 0 of 11.6 MB had the name.

**Cause.** Each change of the controls inserted two tags for every stream, in alphabetical order, into a list of 256.

**Fix.** `MatchNames` keeps every stream's current match, and limits only the replaced ones. `--match "(unknown)"`, which was refused, now selects the bytes without a name.

**Test.** `KeepsEveryCurrentMatchAndThePreviousOneAmongManyStreams`.
