# A home gateway forwards a CDN's root-relative redirect without the device's prefix.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. The gateway is outside the rollout, and its `cdn_url` answers `/final/live.mpd` with status 302 and `Location:
/final/live.mpd?session=1`. The device follows it, gets status 401, and has no video while the gateway waits. `fogrelay play` without `--gateway`
works.

**Cause.** The path's prefix authorizes a device, and the forwarded `Location` lacks it.

**Fix.** `DeviceResponder` inserts the prefix into a root-relative `Location`.

**Test.** `test_cdns_redirect_stays_below_the_devices_secret_path`.
