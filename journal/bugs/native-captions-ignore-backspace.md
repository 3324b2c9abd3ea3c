# The page of `fogrelay play` ignored backspaces in captions, and omitted some characters.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A corrected "SCORE 45" appeared as "SCORE 1245", and two music notes as one. If only frames with
caption data had an SEI message, a roll-up line lacked its last word.

**Cause.** FFmpeg's decoder has no backspace, ignores every repetition of a control code, and reports new characters only at a
packet that is 200 ms after its last report.

**Fix.** A backspace becomes an empty extended character, which replaces the previous one. The redundant copy of a control code
becomes a command without effect. A frame without data gives the decoder padding.

**Cost.** The first two depend on details of that decoder, which the test covers.

**Test.** `CaptionLogTest.EachTwoCopiesOfAControlCodeApplyOnce` and `TheLastCharactersAppearAlthoughLaterFramesHaveNoData`.
