# Each failed term made the start of the next one slower.

Status: fixed. Area: Origin.

**Found by** a run with 160 tracks on an overloaded machine, where each origin's main thread had half a core. There were 30 elections in the two minutes after a partition.
A trace of the event loop showed steps of 1.2 to 2 s of CPU time, all at the start of a term.

**Cause.** A failed term leaves a gap in every track, and a new term searched the input history for each gap before it had started its last stream. The first stream's chunks
expired meanwhile, which added a gap. `find_abandoned_sequences`, whose cost grows with the epochs, also ran for each status of a peer: 7% of the profile, plus its tree walks.

**Fix.** All tracks share a limit of 80 searches a second, with a burst of 16. Beyond the burst, a track searches its gaps only after the term has published, and stores no late
input until then, so the order is unchanged. A track's abandoned sequences are cached until its log changes.

A delay of 0.5 s also came about 63 s after a partition, in two runs. That is when all tracks free their minute of input history, so each input now frees at most eight runs.
The cause is inferred from the time, and that change was not measured.

**Cost.** With 160 tracks, a gap in each delays the storage of late input by up to 2 s. Input that leaves the history of 60 s in that time is not stored.

**Tests.** `ManyTracksTest.SuccessorStoresTheLateInputOfMoreGapsThanItSearchesAtItsStart` checks the deferred searches. No test bounds the time, and the overload was not repeated.
