# One forged DTLS record ended a handshake, and a fragmented key exchange was ignored

Status: fixed. Area: Access.

A code review found both (K18). After a wrong Finished, the handshake kept its slot as failed for 5 s.

It now discards that flight and waits for the client's repetition, and assembles the ClientKeyExchange from fragments in any order.
Each attempt costs a scalar multiplication, so the fourth failure still ends the handshake. Without that limit, one spoofed address
could occupy the thread. A stranger who keeps forging can thus still spoil a handshake.

`EndpointTest.CompletesAHandshakeAfterAFewForgedFlights` and `AssemblesAFragmentedClientKeyExchange` show it.
