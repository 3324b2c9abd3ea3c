# The fuzzers' runs differed despite their fixed seed.

Status: fixed. Area: Tests.

**Found by** a code review of [intermittent tests](../intermittent-tests.md).

**Cause.** Address space randomization. libFuzzer's mutations use the operands of comparisons, which can be addresses.

**Fix.** `make fuzz` runs each fuzzer under `setarch -R`, if the system allows it. A slow fuzzer still stops after 30 s, so the
length of its run varies. The periodic reload of the corpus was a wrong guess: without it alone, the runs still differed.

**Test.** None in CI. Four fuzzers ran three times with 20,000 inputs. Each gave two or three different corpora before, and one now.
