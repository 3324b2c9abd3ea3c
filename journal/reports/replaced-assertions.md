# Assertions replaced when the repetition of tests was removed

This lists every assertion that changed after `5f17f50`, for the second review. No test was deleted, and no scenario, seed
or floor changed. Before, any failure of a real-time test was discarded, up to twice, if the host had stalled for 100 ms at
any time in the test (50 ms in sockets mode and for the household).

A chunk is *excused* if one CPU or the disk stalled for 0.5 s between its origin time and its deadline
([host-stalls.md](../host-stalls.md)). `tests/tools/test_host_stalls.py` plants faults in the shared checks.

## Equal to the old assertion unless a chunk is excused

| Where | Before | Now |
|---|---|---|
| `assert_flawless_playback` | No skip | Every skip is excused |
| | The played sequence numbers are consecutive | Plays are in order, and plays and logged skips together are consecutive. Only an excused chunk may precede the first chunk of a new epoch |
| | The p99 delay is under 3 s | The same, without the late chunks that are excused |
| | The output is one run of the source | The same, except that 64 KiB may be missing, and a preamble inserted, for each excused skip. A discard that the origin logged in a stall counts as 16 skips, and any other discard fails |
| `test_ingest`, `test_key_rotation`, `test_ladder_ingest`, `test_match_day`, `test_matches`, `test_playback`, `test_viewer_accounts`, `test_origin_failover` | No `skip` event; in two tests, no `gap` either | `assert_no_skips`, `assert_no_skips_or_gaps` |
| `test_ingest` (`assert_output_is_suffix`), `test_playback` (stalled readers), `test_delivery` (restarted origin) | An exact suffix or run of the input | The same without a logged loss, and otherwise the run check above |
| `assert_frame_run`, and corrupt fog nodes in `test_web_player` | The frames are consecutive frames of the source | They are in order. After a logged skip or discard, at most the excused duration is damaged or missing |
| `test_web_player`, `test_web_controls`, `test_web_page`, `test_key_rotation` (browser), `test_operations_page`, `test_controls`, `test_library`, `test_upgrade` | A skip counter is 0 | It is at most the number of excused chunks for each viewer. A counter does not tell which chunks were skipped |
| `assert_decodes` | FFmpeg reports no error | No fatal error, if a chunk is excused and a loss is logged. The run check still covers the bytes |
| `test_origin_failover` | No `gap` within an epoch | At most the number of excused chunks |
| Short faults, on sockets | The players' and the origin's gaps are 0 ms | At most the excused duration. The simulator's case still requires 0 |
| The documented multiplex | The required rate is under 1.1 times the declared one | The limit rises by the excused share of the 9 s |

## Changed in every run

| Where | Before | Now | Why |
|---|---|---|---|
| Six cases of sockets mode in `test_bench` | The run is valid, which includes a harness at most 10 ms late at p99 | Lateness is the only accepted reason for an invalid run. Any violation of a promise still fails | It measures the machine. The case `sockets_mode` of `make bench` requires it of `smoke.toml`, the largest of these loads |
| The smoke scenario | The default number of threads, which is 2 on sockets | 6 threads | On a busy machine the harness ran 2.7 s late. `make bench` keeps the default |
| The household's delay | p95 of all packets after 3 s is under 25 ms | The same, without the packets sent during a CPU stall of over 25 ms or in 6.5 times its length after it (at most 3 s) | The node's backlog takes that long to drain. `SharedLinkTest` checks 25 ms in virtual time |
| | The flow delivered 90% of its packets | 90% of those due while the host ran | The sender omits the packets of a stall |
| The page's displayed delay | Within 40% of the measured delay, at one moment | The same, at some moment within 5 s | The two were averages over different intervals |
| Falling behind in open GOPs | The page is blocked after 30 frames | After 150 frames | Stricter: it now also crosses a restart of the stream, which [failed](../open-gop.md#seeks) |
| The tests' `Encoder` | Catches up after any delay | Catches up by at most 0.1 s | A stall is a pause, not a burst |
| `test_host_stalls` | Only a stalled run is repeated | No run is repeated | |

## Still sensitive to a long stall

The system treats a pause of 1 s as a fault: edges report that they are not ready, and three origins fail over. A few tests
that expect no such fault can then fail. [host-stalls.md](../host-stalls.md#pausing-the-suite) names them.
