# A player that is admitted just before a break logs chunks of that break as skips

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_logged_between_matches` in the boundary schedule 210000033.

**Cause.** A partition dropped the player's updates from its admission until the next match, so the edge had none that named the player's
match. It used `Peer::match` instead, which any later request with a valid token advances. Its refusal of a repair then named an expired
chunk of the break, which the player took for one of its match.

**Fix.** The session keeps the match of its latest update or admission, and the edge names no later chunk to it.

**Test.** `boundary-210000033` in `scenarios/random/`.
