# An origin synced two files for each track on the thread that publishes.

Status: fixed. Area: Origin.

**Found by** an audit of each role's writers. The runs with 160 tracks had their state on a tmpfs, where a sync is free.

**Cause.** A track's codec headers and its choice of programs were written from a periodic task of the event loop, with two syncs each. The first input of 160 tracks
took 640 syncs in one step, and a standby takes over after 0.5 s. An edge wrote its list of streams in the same way, and queued one write of all programs for each change, without a bound.

**Fix.** `StateFileWriter` has one thread, and holds only the latest content of each file.

**Tests.** `test_stream_plays_while_the_sync_of_a_state_file_blocks`.
