# A device that had lost its admission rejoined with the bandwidth of another account's restart.

Status: fixed. Area: Delivery.

**Found by** a model tester: after [a takeover](returning-device-duplicates-admission.md) on a full cluster, one household played on
both of its devices, and another on none.

**Cause.** A restart ends its predecessor's reservation when it enters the queue, and rejoining players sorted before it.

**Fix.** A restart whose bandwidth was held sorts first. `AccountTest.RestartFollowsAPlayerThatWaitsToRejoin` required the old
order, against the manual's promise for restarts, and now requires the new one.

**Cost.** A player that has exceeded its grace period waits for a real departure.

**Test.** `TakeoverTest.ReplacedDeviceDoesNotTakeTheBandwidthOfAnotherAccountsRestart`.
