# The status line of `make demo-cmaf` said "Loading." for ever.

Status: fixed. Area: CMAF.

**Found by** a model tester, on 0.4.0.

**Cause.** `/status.json` had no CORS header, and the demo's page is on another port.

**Fix.** It has the gateway's headers. The server refuses a foreign origin before that, as for all paths.

**Test.** `test_demo_plays_in_shaka_player`.
