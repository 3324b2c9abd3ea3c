# A stalled audio playlist was not reported, and a correct advertisement break was.

Status: fixed. Area: CMAF.

**Found by** a tester of the manual. hls.js froze after 7 s while `status` showed no problem.

**Cause.** Only the time of the last video was checked. Media on another host was an error whenever the origin had not yet carried a video.

**Fix.** Each audio and video reports a stall after two segments and 4 s. Media on another host is no error if the manifest has other
segments, periods or splice tags.

**Tests.** `SourceEvidenceTest.StalledAudioIsReported` and `SourceFaultTest.OriginThatStartsDuringAnAdvertisementReportsNothing`.
`SourceWithOnlyMediaOnAnotherHostIsReported` had expected the false report, and now uses a source without any media on its host.
