# A cut of 5% can cause skips although the reserve covers it

Status: open. Area: Delivery.

**Found by** a code review of earlier runs (K19): 1 to 3% of the viewers skipped with small edges, and 26 viewers on 300
machines.

**Cause.** Not traced. One simulated full ladder with four edges of 3.75 Mbps, 40 fog nodes and 306 viewers had no skip in
such a cut. The earlier runs, `ladder-blackout`, and half the forecast with seed 2012 were not repeated.

**Fix.** None was tried.

**Test.** None, because it was not reproduced.
