# A client socket could take a port between its choice and its server's start.

Status: fixed. Area: Tests.

**Found by** CI, where the benchmark `large_site` failed with "cannot bind UDP 127.0.0.1:35261".

**Cause.** The benchmark let the kernel choose an ephemeral port, and released it just before it started the server. Meanwhile the kernel
could give it to any client socket of any test. A search found the same in five further programs.

**Fix.**

| Program | Port |
|---|---|
| `fogrelay-load`, etcd in sockets mode, and two TCP unit tests | From `PortReservation`, which `fogrelay up` had for itself: below the ephemeral range, and locked against other processes |
| ChromeDriver, whose port Selenium chose, and the two hosts of a `bench` test, which had fixed ports | From `find_free_port` |
| The benchmarks' nginx | Held by a socket that is bound with `SO_REUSEADDR` and does not listen |
| The packager of the CMAF demo | Random and below the ephemeral range. Two demos that start in the same moment collide once in 2,768 times |

`fogrelay up` also no longer chooses port 10080, which browsers refuse.

**Test.** `PortReservationTest`. The race itself has no test: it needs a client to get one of 28,000 ports within milliseconds.
