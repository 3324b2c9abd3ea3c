# Protocol version 3

Sites no longer derive content keys, and cumulative counts and a stream index are to replace further messages. A server that
accepted a node of version 2 would miscount it, so there is one new version and no adapter.

| Where the version goes | Result |
|---|---|
| New packet types, as for version 2 | Rejected: it needs a second refusal path, and changes every packet reader |
| Only the Noise prologue | Rejected: an old node would report `wrong server key` |
| The high bits of the connect packet's role byte | Chosen. The server refuses before any key exchange, with a denial that version 2 understands |

A denial before the key exchange now ends with the version, so a new node also names the cause at an old server. Check-ins
carry the version, because an idle node opens no channel, and would have been counted as supply. Dropping the old check-ins
was wrong: an idle node of 0.3.0, the normal case between matches, stayed idle, and neither side named the cause. A scheduler
now answers that the fleet is awake, so the node opens a channel and is refused. `status` then names the cause; a released
node logs every denial as a refused token. The enrolment service gives a renewable token
only on request, because 0.3.0 reported it as another node's.

The comparison of the message schema with the last release was deleted while the format changed, and so was the rehearsal of a
rolling upgrade. The comparison is restored with recordings of 0.4.0, in `tests/fixtures/protocol-3/`, which now include a signed
index record. The new recordings of chunks, subscriptions, probes and signed documents equal those of the second 0.1.0 byte for byte.
A changed field number in the recorded schema fails the test. Receipts' MACs, queue tickets and gossip have no recording, and the
rehearsal needs a second release of this protocol.

A wrong guess about build time: a full build takes 100 CPU-minutes, and 60% of a file's time is in the compiler's front end,
but a precompiled header saved only 3 to 30% on four files. It was dropped.
