# Viewers waited at four full edges while other edges were idle

Status: fixed. Area: Delivery.

**Found by** a model tester. With 14 small and 2 large sites, 47 of 150 viewers waited beside 122 Mbps of spare egress.

**Cause.** A player queues at four edges. Only an unavailable edge, or one that refused direct stripes, named another.

**Fix.** An edge that would admit a new player at once says so in its `HeadroomReport`, by join class, and other edges
relay that over up to three hops. A full edge passes it to at most one waiting player per tick. That player replaces its
last edge, and keeps its position at the other three. The existing referrals were rejected by reasoning: they count the
reserve as spare, so on a full cluster every waiting player would make a handshake every 2 s.

**Cost.** About 10 bytes per report. Players of earlier versions ignore these referrals.

**Test.** `JoinReferralTest`.
