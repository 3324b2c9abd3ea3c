# Signed controls

## Problem

Sites are rented. Up to 0.3.0 the control secret derived from the cluster secret, and servers merged any state that was
sealed under that secret. One stolen site could end the match, revoke accounts, or pin a control with a version of
2^64 - 1. This was read in the code.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Replicate the operator's signature over the request as it was | Each server derived the version from its own state. A site could attach a new version to an old `end-match`, and nobody could tell that from an operator with a slow clock |
| Only origins sign controls | No control works while the origins are down, and between matches they often are |
| Signed requests with versions, kept for ever | A rotation or a replaced credential invalidates the controls in force, nobody can forget undone ids, and stored controls have no signature |
| Signed requests with versions, and checkpoints by the origins | Chosen. Origins can already forge the video and the site list, so their signature adds no trust |

## Design

The command asks the servers for their time, highest version and match serial, and signs the result with the request. It
follows the origins and the median. Another server may lead by one minute or one serial, which covers a control that has
not spread yet. The poll ends 200 ms after an origin or a majority has answered. A fixed version also replaced the guess
whether two requests were concurrent, with `age_us` and a time for each key.

An origin signs its whole state after each change, and again when a new key becomes active. That checkpoint replaces the
requests that it covers. It is also the migration: an origin signs the state that it stored under 0.3.0. A site keeps its
own stored controls in force, but cannot spread them, and `controls_unsigned` says so.

The shared control secret is an Ed25519 key with a certificate by the signing key. Servers thus need no new file, and a
rotation still ends it.

Servers accept a revoked operator's controls from each other if their versions precede the revocation. Refusing them
would lose a confirmed control that had not reached an origin. The price is that a revoked credential together with a
stolen site can backdate a control until the next rotation.

Signatures alone did not prevent suppression. The digest was an unchecked SipHash, so a site could serve other bytes under
the digest of the real state, which the victim then never downloaded. One session id let any peer answer for an origin.
The digest is now a checked BLAKE2b, each request has its own tag, and a site whose transfer fails is ignored for 5 s or more.

## A key that ends before the checkpoint

A tester stopped the lone origin, revoked an account, and then replaced the operator's credential, or rotated with
`--skip-unreachable`. The sites kept the control, but its signature no longer verified. The origin refused it on its return, a
site with an empty disk played the revoked account, and nothing reported it.

| Option | Verdict |
|---|---|
| An origin accepts any old key while it catches up | It may return before the sites do, and each restart would revive leaked keys |
| A server that refuses an entry stays unready | One stolen site could keep every new server out |
| The operators file keeps a replaced key until the next rotation, for gossip only | Chosen for credentials, because `token operator` reaches no server |
| `rotate` retires nothing until every server has a checkpoint of the new key | Chosen for rotations. A cluster with controls now needs a running origin to complete one |

The second rule also ends the first one safely. `controls_unsigned` used to count any entry as proof. It now counts only
checkpoints of the active key, so it also shows an operator whose line was deleted by hand.

## Not measured

The added round trip at 600 servers, and the time to sign a checkpoint with 60,000 versions.
