# Verifying viewer tokens

## Problem

Each new channel to an edge or scheduler verifies one JWT on the server's only protocol thread. At
kickoff a full site takes about 300 joins a second on average, each with a channel to an edge and to
a scheduler, and after a site fails far more arrive at once. The input comes from strangers.

## Options

The plan was `jwt::decode` from cpp-jwt, which Debian ships. Reading its source before use showed:

- It compares the HMAC with `string_view::operator==`, which is not constant-time.
- It parses the PEM public key again for every token.
- It reads `aud` as a string. RFC 7519 allows an array, and a test with one failed with "type
  conversion error".
- It parses both JSON parts before it checks the signature.
- It reads the system clock, whereas the roles pass the time in.

Wrong guess: that an unknown `alg` would hit one of its `assert`s and abort the server. It returns
"invalid algorithm".

The alternative splits the token itself, checks the signature first with libsodium (HMAC) or OpenSSL
(a key parsed once), and then reads the claims with nlohmann-json: about 100 lines and no primitive
of our own.

CPU time per valid token in µs; three alternating runs of 2,000, g++ 12 -O2, AMD EPYC, busy machine:

| Algorithm | cpp-jwt | Direct |
|---|---|---|
| HS256 | 7.0, 7.8, 7.0 | 4.8, 4.7, 4.7 |
| ES256 | 639, 461, 575 | 76, 78, 61 |
| RS256 | 486, 497, 563 | 30, 31, 32 |

## Decision

Direct. With cpp-jwt, public-key tokens would limit a server to about 2,000 channels a second with no
time left to send, below the handshake limit of 8,000. cpp-jwt stays in the unit tests as the
independent implementation: it signs the tokens that we verify, and verifies those that we sign.
