# The faults of check_hosts.py on one machine

One run of `tests/e2e/check_local_hosts.py` with the roles of `b90e65e8`: 13 network namespaces on three cores. Unlike on
[separate machines](../separate-machines.md), a power loss keeps unsynced writes, and no disk is replaced.

```
166 players, at most 59 admitted at once, 81 waited over 3 s, 186 node faults,
158 origin audits, 2566153 datagrams, 196469 due chunks, 615 not played, median delay 245 ms, p99 835 ms,
18 of 36 browsers presented 5925 pictures, switches by reason: {'shortage': 45, 'restored': 101, 'rendition_stopped': 57}
note: 11 control packets belong to channels that no server accepted
note: 0 fetched chunks had never left the origins

| Start, s | Fault | Playing | Waiting | Skipping | Over 3 s, % | Longest gap, s | Lowered | Playback, s | Rendition, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | none | 0 | 0 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 30 | power_loss, 1 fog nodes, 8.1 s | 58 | 3 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 45 | power_loss, etcd-0 and origin-0, 8.1 s | 56 | 5 | 0 | 0.0 | 1.0 | 0 | 0.8 | 0 |
| 63 | power_loss, etcd-1 and origin-1, 8.1 s | 57 | 4 | 0 | 0.0 | 1.0 | 0 | 0.8 | 0 |
| 80 | pause, edge-0 and scheduler-0, 0.3 s | 57 | 4 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 87 | pause, 6 fog nodes, 0.3 s | 56 | 5 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 94 | pause, edge-1 and scheduler-1, 0.8 s | 56 | 5 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 104 | partition, edge-1 and scheduler-1, 8.0 s | 56 | 5 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 122 | power_loss, edge-2 and scheduler-2, 5.1 s | 56 | 4 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 140 | power_loss, 6 fog nodes, 8.1 s * | 56 | 5 | 0 | 0.0 | 0 | 30 | 0 | 10.2 |
| 170 | partition, players, 8.0 s | 56 | 4 | 9 | 16.3 | 7.3 | 3 | 7.3 | 10.5 |
| 190 | partition, etcd-2 and origin-2, 8.0 s | 57 | 3 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 206 | delay, edge-0 and scheduler-0, 5.0 s | 56 | 5 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 218 | delay, 6 fog nodes, 5.0 s | 56 | 5 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 230 | delay, players, 5.0 s | 56 | 4 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 244 | pause, etcd-0 and origin-0, 0.3 s | 54 | 7 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 251 | pause, etcd-0 and origin-0, 3.0 s | 56 | 5 | 0 | 0.0 | 0.9 | 0 | 0.8 | 0 |
| 263 | pause, edge-1 and scheduler-1, 2.0 s | 57 | 3 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 275 | pause, edge-0 and scheduler-0, 8.0 s | 57 | 4 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 292 | pause, 6 fog nodes, 3.0 s * | 56 | 4 | 12 | 0.9 | 0.6 | 12 | 1.3 | 5.1 |
| 308 | pause, browsers, 8.0 s | 57 | 4 | 1 | 0.4 | 0 | 0 | 0 | 0 |
| 324 | cpu_quota, edge-2, 10.0 s | 53 | 8 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 341 | cpu_quota, 6 fog nodes, 10.0 s * | 57 | 4 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 363 | stopped_track, track 0, 10.0 s | 57 | 3 | 0 | 0.0 | 0.9 | 57 | 0.9 | 14.3 |

Fault: * marks one beyond the reserve, during which `timeliness` is not required.
Playing: admitted players at its start.
Skipping: players with a chunk that missed its deadline.
Over 3 s, %: of the chunks in the worst 5 s, with no exception; `timeliness` allows 1.
Longest gap, s: of one player, with the input that no origin published.
Lowered: players that moved below their admitted rendition.
Playback, s: from its start to the end of the last gap.
Rendition, s: from its start until the last lowered player was restored, or left.

promise         rule                              cases  breaches  result  planted fault
integrity       output is whole played frames       513         0  pass    detected
integrity       played frames are output            520         0  pass    detected
order           switches are at keyframes           203         0  pass    detected
order           no frame is output twice            377         0  pass    detected
order           no moment is in two tracks          203         0  pass    detected
timeliness      a failover loses at most 3 s         10         0  pass    detected
skip            players leave a stopped track        57         0  pass    detected
admission       lowered only for a cause            102         0  pass    detected
admission       lowered players go first            103         0  pass    detected
admission       lowered players are restored        103         0  pass    detected
admission       the viewer's ceiling holds            0         0  no case detected
order           sequence numbers increase        195992         0  pass    detected
order           no input is published twice        7801         0  pass    detected
timeliness      99% within 3 s, each window         397         0  pass    detected
skip            not before the deadline             605         0  pass    detected
skip            edges were asked                      0         0  no case detected
skip            20 stripes were requested             0         0  no case detected
skip            due = played + logged            194391         0  pass    detected
durability      last 60 s can be fetched          54542         0  pass    detected
durability      one content per number            70650         0  pass    detected
dead_assignment no scheduler names the node        3758         0  pass    detected
dead_assignment no player subscribes                767         0  pass    detected
admission       joins are answered                  162         0  pass    detected
admission       no session ends within grace        136         0  pass    detected
admission       players resume within grace          18         0  pass    detected
admission       waiting players say so                0         0  no case detected
admission       returning players go first            0         0  no case detected
admission       no direct stripe is revoked         389         0  pass    detected
admission       granted stripes are sent            213         0  pass    detected
admission       no fog stripe is revoked            767         0  pass    detected
admission       needed fog stripes are sent       34368         0  pass    detected
admission       no join after a withdrawal            0         0  no case detected
admission       none during overload                136         0  pass    detected
hop_count       at most two hops                1963420         0  pass    detected
rate_cap        upload within the cap                27         0  pass    detected
timeliness      browsers present pictures            40         0  pass    detected
PASS
```
