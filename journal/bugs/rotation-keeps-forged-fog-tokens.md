# After a leak of the cluster secret, a rotation keeps or renews a thief's fog token.

Status: open. Area: Access.

**Found by** a code review (K15).

**Cause.** A fog token derives from the secret and the node's id, so a thief's token equals the real node's, byte for byte.

**No fix is possible** with the credentials that released nodes have. A server that accepts a node that was off during the rotation
accepts the thief, and one that renews a running node's token renews the thief's. `--retire-fog-tokens` refuses both absent holders,
and `revoke-nodes` both connected ones. Making the first the default would lock out every home that is off during a routine
rotation. A fog token cannot watch the stream.

**Test.** `KeyRotationTest.HomesWithTheFirstKeysJoinAfterManyRotationsOverALossyLink` requires this behaviour for honest nodes, whose
tokens it derives just as a thief would. An expected failure would be the same test with the opposite assertion.
