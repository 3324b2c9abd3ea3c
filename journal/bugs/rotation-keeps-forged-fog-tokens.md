# After a leak of the cluster secret, a rotation keeps or renews a thief's fog token.

Status: fixed. Area: Access.

**Found by** a code review (K15).

**Cause.** A fog token derives from the secret and the node's id, so a thief's token equals the real node's, byte for byte.

**No fix was possible** with the credentials that released nodes have. A server that accepts a node that was off during the rotation
accepts the thief, and one that renews a running node's token renews the thief's. `--retire-fog-tokens` refuses both absent holders,
and `revoke-nodes` both connected ones. Making the first the default would lock out every home that is off during a routine
rotation. A fog token cannot watch the stream.

A second review confirmed this for nodes that have only a token. An enrolled node also has its code, which the cluster secret does not reveal.
A rotation that renews no token would therefore exclude the thief, but also every running node without a code. Servers have no list of those.

**Fix.** Tokens now have [a renewal key](../fog-token-renewal.md).

**Tests.** `KeyRotationTest.ForgedFogTokenDoesNotOutlastItsGeneration`.
`HomesWithTheFirstKeysJoinAfterManyRotationsOverALossyLink` requires the opposite for an honest node.
