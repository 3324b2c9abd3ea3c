# With a round trip of over 150 ms between the origins, no standby was ever elected.

Status: fixed. Area: Origin.

**Found by** a model tester, with `distant_origins_elect_nobody.py`. The stream was still stopped 25 s after the active origin was killed.

**Cause.** Each request to etcd had a timeout of 300 ms, and a follower's read takes two round trips.

**Fix.** After 300 ms [a further attempt starts](../etcd-attempts.md), and the earlier one continues.

**Test.** `EtcdClientTest.AcceptsTheLateAnswerOfADistantMember`. The script passes, with a pause of 2.3 s at 180 ms.
