# A rate that was declared while the encoder was off was ignored, and the kickoff starved half the audience

Status: fixed. Area: Delivery.

A model tester found it (tester-core 10, `rate_raised_before_kickoff_is_ignored.py`): 70 viewers were admitted where 33
fit.

An edge took the declared rate only from chunk headers. After 1 s without a chunk it now takes it from the catalog, in
both directions, and passes it to fog nodes as usual. A difference of up to 3% is ignored, because headers round the
rate, and a restarted origin does not yet know whether it can pack the input.

The test is `InputBreakTest.EdgeAdmitsAtTheRateThatWasDeclaredLast`. The script passes: 32 are admitted, and none skips.
