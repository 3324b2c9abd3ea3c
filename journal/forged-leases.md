# Forged leases in a rotation

## Problem

A lease covers its match and all earlier ones, because the edge that reads it may lag behind the one that issued it. A site
can therefore forge one with the serial 1,000. An edge copied that serial into each renewal, also under the keys of a new
generation. `lease_forger` showed it on real processes: after the rotation, `end-match` and `start-match`, it got the next
match's keys, both on one channel and with a new channel each second.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Renew only for a viewer whose token is valid | Ends the forged lease at once, but a rotation would stop every viewer whose token has expired. The manual promises otherwise |
| Lower the serial to the server's current one | The first plan. An edge that lags by a second would replace an honest viewer's lease with one for the previous match. It also misses a lease that names a stream which does not exist yet, whose serial is 0 |
| Lower the serial when the old generation is retired | A modified player can keep its channel open without a request, so it needs a pass over all channels, and renewals from before that moment keep the serial |
| A claim keeps its generation until the server sees that match run | Chosen. No message changes, and an honest lease is confirmed by its first request |

`Principal::claim_generation` is that generation. Renewals of an unconfirmed claim use its secret, and the claim is void
once it is retired, also on an open channel.

## What remains

A forged lease for the running match is the same bytes as an honest one, so it lasts until that match ends. An edge that has
no catalog for a whole rotation confirms nothing, so its viewers then need their tokens.
