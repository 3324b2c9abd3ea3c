# A deposed leader committed chunks with a replaced origin, and the stream forked.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 10, `deposed_leader_commits_with_replaced_origin.py`. 35 chunks of the old epoch
were played after a new epoch had published for 10 s, and `fetch` lacked them.

**Cause.** A starting origin read etcd once. If that failed, it took the epoch of a single peer for the newest after 1
s.

**Fix.** It acknowledges nothing until etcd or both other origins have answered, and repeats the read until then. Both
peers suffice: a newer epoch's leader is one of them or is dead, and each chunk that it committed is on one of their
disks. The rule covers kept disks too, because votes are not stored and a disk can be stale. The deposed leader now also
resigns ([isolated-leader-stays-active.md](isolated-leader-stays-active.md)), but safety does not rest on that timeout,
so the test pauses it.

My first version trusted any answer of etcd, but etcd needs no backup and can be recreated empty. An empty register now counts only
together with a peer that holds no epoch. A leader that gets no acknowledgement resigns, so this takes about a second.

**Cost.** While etcd and one origin are both down, an origin that restarts does not become ready. No leader could be
elected then anyway.

**Test.** `ReplacedOriginTest.AcknowledgesNothingUntilItKnowsTheNewestEpoch`. The script passes.
