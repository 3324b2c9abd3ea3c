# Beyond the forecast, a restarted player was admitted to the lowest rendition.

Status: fixed. Area: Delivery.

**Found by** a model tester: 4 of 4 restarts fell from 1,000 to 300 kbit/s, and waiting viewers took the difference.

**Cause.** The takeover discarded the predecessor's entitlement, so `choose_join` treated the restart as a new viewer.

**Fix.** A restart on the same stream inherits the rendition that was reserved for its predecessor. It costs nothing.

**Test.** `TakeoverTest.RestartKeepsItsEntitlementBeyondTheForecast`.
