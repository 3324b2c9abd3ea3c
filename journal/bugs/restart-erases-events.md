# A restart of `fogrelay play` erased its `--events` file.

Status: fixed. Area: Player.

**Found by** a code review, K35, and then a tester on real processes: 11 logged skips were gone.

**Cause.** The file was opened with `O_TRUNC`, like `--output`.

**Fix.** Events are appended, after a newline if a crash has left a partial line. Refusing an existing file, as `--output` does, would stop a player that a
supervisor restarts.

**Tests.** `PlayOutputTest.RestartKeepsTheEarlierEventsAndStartsANewLine`.
