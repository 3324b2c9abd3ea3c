# A skip that was reported after later chunks had played repeated audio in a ladder, and cost the browser its frames up to a keyframe.

Status: fixed. Area: Ingest and players.

**Found by** a code review. A player can name the lost chunks of an ended epoch only after it has resumed.

**Cause.** The splicer and the HTTP outputs ignored such a report, but files, pipes and the library inserted the next preamble, with the
audio that it carries for a switch. The browser restarted its remuxer.

**Fix.** In a ladder, only the splicer inserts preambles. The browser restarts only if the splicer says that the skip interrupts the output.

**Tests.** `DecoderFeedTest.ALateSkipReportRepeatsNoAudioFromThePreambleOfALadder` and `PageOutputTest.ALateSkipReportLosesNoFrame`.
