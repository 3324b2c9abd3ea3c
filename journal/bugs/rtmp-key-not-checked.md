# With a final slash in the input URL, RTMP accepted every key

Status: fixed. Area: Ingest and players.

A model tester found it (clients 10, `rtmp_key_with_slash_not_checked.py`): a viewer played 373,556 bytes of a publisher
with another key.

`parse_stream_key` took any path that it did not understand for "no key". That was also so for a path with one segment,
such as `/secretkey`.

Both are now refused at the start, with the form that is expected. Removing the slash instead would have guessed:
`/live/name/` can be a key, or an application with an instance. The cost is an upgrade step for `rtmp://HOST:PORT/live`,
which the manual never offered.

`IngestOptionsTest.ErrorsNameTheCauseAndNoSecret` shows it. The script passes.
