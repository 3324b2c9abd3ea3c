# Renewing fog tokens

## Problem

A rotation gave a new token to every node that presented an old one, also [to a thief of the cluster
secret](bugs/rotation-keeps-forged-fog-tokens.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Only the enrolment service renews | 1.2 million nodes take 10 minutes at 2,000 requests a second, against 45 s, and nodes without a code are locked out |
| The node presents a signature by the enrolment service | A stolen site has seen those of its nodes |
| Servers encrypt the new token for a certified key of the node | Chosen. It needs no further round trip |

The node's key and its certificate derive from the enrolment secret, and are part of the token, so `fogrelay token fog` and
enrolment both supply them. `rotate` writes the verifying key into the new generation. A server checks a certificate once
for each channel and rotation.

Tokens of earlier releases stay valid until `--retire-fog-tokens`, but are not renewed.
