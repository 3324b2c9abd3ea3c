# `switch-encoder` exits with 0 although only the first rendition has switched.

Status: open. Area: Operation.

**Found by** a model tester. The backup encoder sent only one of two renditions: 2 of 2 runs.

**Cause.** `summarize_matches` keeps only the encoders of a stream's first track.

**Fix.** None was attempted. The command should require the encoder on every track.

**Test.** None.
