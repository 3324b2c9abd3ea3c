# A modified player signs for up to 25 Mbps that nobody has sent.

Status: open. Area: Accounting.

**Found by** a code review.

**No scheduler can prevent it.** Take an owner whose player receives a stream from the owner's node, and one whose two programs only pretend to. They share all their keys, so
the player can compute any proof of possession from the node's feed. Every message to a server is the same in both cases, so any rule credits both or neither. Only the amount
can be bounded, by what an honest account may receive. In a partition, a side that grants less than that rate refuses an honest viewer who is on that side.

**An unmodified node** could bound it by its sent bytes. Two designs failed on paper, and neither was built:

| Design | Why it fails |
|---|---|
| The node drops a receipt beyond what it has sent | The player submits it directly, as it must be able to for a crashed node. A bound that the node signs would have to be optional for players of 0.4.0 |
| The scheduler limits a node to its reported total | A node that crashes has not reported its last bytes, by estimate up to 65 MB. That allowance for the 256 nodes that an account may learn is 17 GB, which exceeds the quota of an hour |

**Test.** `test_node_that_delivers_nothing_earns_nothing`, which is expected to fail.
