# After a short outage of one packager, an immutable name had different video in two packagers.

Status: fixed. Area: Page and packager.

**Found by** a model tester. After a cut of 4 s without any lost chunk, 16 of 157 part names differed. The tester also saw,
once each, a segment with other timestamps in a packager that restarted after 2.5 s of input loss, and a last segment of
17 frames against 41 in a packager that was cut off across `end-match`.

**Cause.** Three local events decided a name's content. After 2 s without chunks the packager flushed its frames, which
ended the part and fixed the last frame's duration. A lost chunk, and the arrival of `end-match`, each ended the segment
under its usual name. The first fragment of a segment also had a sequence number that depended on the previous segment.

**Fix.** A packager flushes nothing at a timeout. After a loss or at the end, it names the last parts by their hash
and the segment `INDEX_TAG`, and it resumes only where the grid starts a segment. nginx asks the other packager after a
404. Discarding the retained frames instead was tried first: it lost the end of the match, and left a hole in the numbers
if a segment had no complete part yet. The costs: when the encoder pauses, its last frames, up to about 0.4 s, appear only
when it returns. While one packager is down, nginx can answer 502 for a name that does not exist.

**Test.** `LadderServiceTest.AnOutageOfOnePackagerGivesNoNameOtherMedia` and
`PackagersThatEndAtDifferentFramesGiveNoNameOtherMedia`.
