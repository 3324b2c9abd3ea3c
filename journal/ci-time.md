# Fitting CI into 15 minutes on 32 cores

One run of each, with 12 to 14 jobs on a shared 32-core machine at a load of 20 to 50:

| Step | Wall time, s | CPU minutes |
|---|---|---|
| Unit tests | 19 | |
| 330 end-to-end tests, 10 workers | 267 | 28 |
| Tests that need an idle machine | 93 | |
| `make test-routers`, cross builds uncached | 256 | 26 |
| `make lint` | 488 | 70 |
| `make sanitize`, uncached | 526 | 61 |
| `make fuzz`, uncached | 163 | 23 |

- The tests of `sanitize` and `fuzz` take 150 s and leave most cores idle, so the linters now run beside them at the
  lowest priority. `make test` still runs alone, because it has the timing-sensitive tests.
- An end-to-end worker uses 0.7 cores on average, so each now gets three cores instead of four. Two gained nothing:
  16 workers took 291 s for 360 tests.
- Both were later reversed for reliability ([intermittent-tests.md](intermittent-tests.md)).
- The guess that a few clang-tidy checks dominate was wrong. In two profiled files, none took over 16%.

## Overlapping the stages

With more code and tests, a run took 29 minutes, of which `make test` took 18 and `make lint` 7. Once
[the tests had priorities](test-time.md), they no longer needed a quiet machine.

- The tests still run one stage after another. The sanitizer, router and fuzzer builds run beside them at niceness 19,
  because later stages wait for them. The linters run under `SCHED_IDLE`, and fill what is left.
- The fuzzers do not run at a low priority, because their limits are in wall time.
- clang-tidy 19 matched every check against the system headers, and then dropped those findings. Version 22, which Debian
  12 also has, is much faster: four files took 26 s of CPU time instead of 89 s, and the whole tree takes 50 CPU minutes.
  It runs every check that 19 ran, and 12 new ones. Seven other new checks are off, because they flag such things as
  constant seeds and static strings.
