# JavaScript and jq rounded the sequence numbers of events and manifests

Status: fixed. Area: Ingest and players.

A code review found it (platform 9, `json_sequence_numbers_are_rounded.py`): 101 events had one `sequence` for a parser
of doubles.

The field is released, so it stays a number. Its two 32-bit halves are added as `epoch` and `index`, and in a manifest
also `predecessor_epoch` and `predecessor_index`. Unlike a text, they can be compared and subtracted.

The script read `sequence` with such a parser, which no compatible fix can satisfy. It now reads the pair, and passes.
`PlayOutputTest.EventsHaveTheSequenceNumberInPartsThatADoubleHolds` shows it.
