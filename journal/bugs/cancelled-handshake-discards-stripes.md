# A player that cancelled an idle handshake discarded stripes that had arrived

Status: fixed. Area: Delivery.

**Found by** the saved schedules 15005837, 820105 and 13000223, and the new schedule 200020015: `decodable_chunk_skipped` or
`delivered_chunk_skipped`. No release has this bug.

**Cause.** `cancel_idle_handshake` closed any unneeded channel without a status. If only the status was lost or queued, the edge had
accepted the handshake and was already sending direct stripes. The player had discarded the keys for them. With its close packet lost too,
the edge went on for 7 s.

**Fix.** A channel with recent stripes is not cancelled. A cancelled one keeps its keys as a retired connection, as in `close_if_idle`.

**Test.** `random-820105` and `random-13000223`.
