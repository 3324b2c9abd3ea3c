# After the documented replacement of an origin, one crash stopped the stream

Status: fixed. Area: Operation.

**Found by** a model tester (`replaced_origin_leaves_no_redundancy.py`). All servers were ready, but the crash of a standby stopped the stream.

**Cause.** A server read `origins` once, and `deploy` restarts nothing. So the other origins and all edges ignored the new origin.

**Options.** `deploy` could restart the servers. But while the two remaining origins know only each other, the restart of either stops the
stream, and up to 1,400 sites would each need a drain. A problem in `status` alone would leave the same restarts to the operator.

**Fix.** Origins, edges and packagers reread `origins` every second. The link to an address that has left the list starts anew with the new
address, which the protocol already handles as a restart with an empty disk. A change of the number of origins, or of an origin's own address, is
logged and needs a restart. `etcd_endpoints` is still read once. The remaining origins keep two of the three members, so their restart is
safe and not urgent, and `status` asks for it.

**Cost.** Each server parses its configuration file once a second, on a thread of its own.

**Test.** `test_servers_follow_a_moved_origin_without_a_restart`.
