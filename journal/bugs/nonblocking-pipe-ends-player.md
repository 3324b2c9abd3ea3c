# The player exited when its standard output was a full non-blocking pipe

Status: fixed. Area: Ingest and players.

A code review found it (platform 10, `play_exits_on_nonblocking_pipe.py`).

`EAGAIN` counted as a fatal error. The writer's thread now waits until the pipe has room. Clearing `O_NONBLOCK` would
have changed it for the parent too.

`FileWriterErrorTest.AFullNonBlockingStandardOutputIsNotAnError` shows it. The script passes.
