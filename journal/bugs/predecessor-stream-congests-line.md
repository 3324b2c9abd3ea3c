# A player on a narrow line skips while servers still send to its killed predecessor.

Status: open. Area: Delivery.

**Found by** the simulator: `window_p99_over_3_s` in the mild schedules 12000092, 12000652, 12000936 and 12001008.

**Cause.** A player left without notice, and another joined on the same line. Edges and fog nodes sent the first one's stream for
5 to 7 s more, and the line did not carry both. With `silent_leave_fraction = 0`, all four schedules pass. The last two use TCP, where
the simulator was too harsh: a real host resets the connection of a killed process. It now models that, so only UDP remains.

**A failed attempt.** The successor [detected the other traffic](../narrow-line-joins.md#shared-lines), and started within half of the line. That lowered viewers on jittery lines, and was reverted.
The promises forbid a server to stop sending within 5 s of a player's silence, and the successor asks other servers than its predecessor did.

**Test.** `random-101401296` is expected to fail.
