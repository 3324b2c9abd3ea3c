# Copies of an SCTE-35 cue or an ID3 tag counted as new ones.

Status: fixed. Area: Page and packager.

**Found by** a model tester. After 3 s of lost input, the copy of a scheduled cue gave a second `SCTE35-OUT`, which never ended.
The browser player emitted each copy of an immediate cue, and an ID3 tag twice at 3 of 6 rendition switches.

**Cause.** HLS took a cue for a copy only within 2 s on a timeline that omits lost video. The page required equal times, and
compared no tags.

**Fix.** HLS compares dates, since [another fix](restarted-packager-lacks-splice-out.md). For the page, an equal cue is a copy
unless it is over 2 s later. It still emits one that a loss has moved
earlier, because the app needs the new time. It omits a tag with the bytes and the time of a recent one.

**Cost.** None.

**Test.** `DateRangesTest.ACopyAfterLostVideoAddsNoRange` and `test_page_emits_no_copy_of_an_immediate_splice_or_a_tag`.
