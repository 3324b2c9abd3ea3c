# A player whose reader had exited kept running while it wrote nothing

Status: fixed. Area: Ingest and players.

A model tester found it (clients 18, `closed_pipe_unnoticed_after_match.py`).

Only `EPIPE` from a write showed the closed pipe. The player now polls the descriptor for an error ten times a second,
for `--output` and `--events`.

`FileWriterTest.NoticesAClosedPipeWithoutAWrite` shows it. The script passes.
