# On six cores, an edge can shed a third of the repairs in a peak

Status: open. Area: Delivery.

**Found by** [`make bench` on a second machine](../edge-threads.md#results). At 400,000 requests a second, 58 to 78% were answered in time, and the feeds' p99 was up to 79 ms.

**Cause.** The role's thread is at 98% and the six cores at 5.6, so requests are shed. With twelve cores the same rate is answered in full.

**Fix.** None was tried. Players now send about a third of these requests, and the benchmark's mix predates that.

**Test.** `test_edge_on_six_cores_answers_the_repairs_of_a_peak` is expected to fail on such a machine. It needs 24 idle cores, so it is skipped without `FOGRELAY_TEST_FULL_SITE=1`.
