# An ended match received another stream's bytes, and simultaneous matches shared one name

Status: fixed. Area: Accounting.

A model tester found the first (fleet 13, `ended_match_gets_other_streams_bytes.py`), and a code review the second
(K10).

Bytes were assigned by time, to whichever matches ran. The last name was kept while no started match ran, for the sake
of the last reports, so a permanent channel's bytes went to an ended match for ever.

A `CreditRequest` now names its stream, and an edge counts by track. The bytes go to that stream's running or last
match. A scheduler has no catalog, so it uses a player's stream name only to look up a match that an operator has
started; other names give `(unknown)`. Reports of released players name no stream, and are still assigned by time, but
to an ended match only for 10 s.

With two matches growing at once, the store forgot one open file whenever it created the other, and would have made new
files all day. It now keeps the files of the current day.

`test_export_gives_each_stream_its_own_bytes` shows it. The script passes.
