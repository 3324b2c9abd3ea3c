# No alert fired if one of several streams stopped

Status: fixed. Area: Operation.

A model tester found it (platform 1, `one_stopped_stream_raises_no_alert.py`). The alerts read the sum and the maximum
over all tracks.

`FogrelayStreamStopped` now fires for a stream without video on any track, which covers both missing input and input
without video. Origins export `origin_track_match_ended` from the replicated controls, so an ended match raises nothing.
`status` has the same critical problem.

Cost: a configured stream that has not begun is critical until its encoder starts or `end-match` names it, as a single
stream always was.

tests/prometheus/alerts_test.yml and `ClusterProblemsTest.OneStoppedStreamOfSeveralIsCriticalUnlessItsMatchHasEnded`
show it. The script passes.
