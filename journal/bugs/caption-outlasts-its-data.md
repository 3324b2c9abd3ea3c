# The last caption stayed on screen indefinitely when the caption data stopped.

Status: fixed. Area: Page and packager.

**Found by** a model tester, after a switch to a rendition without captions, and in the overflow after an encoder without
captions took over.

**Cause.** Only an erase command or a discontinuity ended a caption. A switch is no discontinuity, and the overflow's decoder
learns of none. The browser player showed it only after frames without data began to extend a caption.

**Fix.** Both decoders erase the display after 16 s without caption data in a field. They keep their mode, so that roll-up
text can continue.

**Cost.** A caption that is meant to stay for over 16 s without any data disappears. An outdated one stays for that long.

**Test.** `test_caption_without_further_data_is_erased_after_16_seconds` and
`CaptionLogTest.ACaptionWithoutFurtherDataIsErasedAfter16Seconds`.
