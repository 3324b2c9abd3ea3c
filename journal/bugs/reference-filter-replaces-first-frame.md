# The reference filter could replace its first frame, and its fuzz property had been narrowed to allow that.

Status: fixed. Area: Ingest and players.

**Found by** the fuzzer; a code review listed the narrowed property (K23).

**Cause.** A first frame with the slices of several pictures could lack a reference, and became a repetition of no picture.

**Fix.** The filter keeps its first frame, and the fuzzer again requires that a second pass changes nothing. It then found that a slice
without a stop bit lost the end of its rewritten header. Such a slice now gets one. Neither input comes from an intact stream.

**Test.** `reference_filter_fuzzer`, with the seeds `several-pictures` and `no-stop-bit`.
