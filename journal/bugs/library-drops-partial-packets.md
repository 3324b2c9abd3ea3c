# The `player` benchmark failed, because the library dropped the end of a chunk that was no whole packet.

Status: fixed. Area: Page and packager.

**Cause.** The check was right. `DecoderFeed` iterates over 188-byte packets and discarded the remainder, which `WholeFrameCursor`
before it preserves. An origin's ingest emits only whole packets, so no viewer was affected, but the benchmark's stream has
frames of any size. No test ran that case, so it failed unnoticed for a release.

**Fix.** `DecoderFeed` delivers the remainder. `test_a_case_completes_with_every_byte_correct` runs the case.
