# For a CMAF input, `up` printed a `play` command that fails

Status: fixed. Area: Operation.

**Found by** a model tester. The line "More players" always had `--output FILE`, which `play` refuses for a CMAF stream. It now has `--listen` for
such an input.

**Test.** `test_players_verify_a_cmaf_stream` reads the line.
