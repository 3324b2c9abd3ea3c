# What a stolen site can do to the others

## Problem

All sites share the cluster secret. One rented machine of 300 can therefore stop viewers elsewhere, deliver backdated controls, and forge leases and fog tokens.
The aim was that a site's messages count only as its own. [Receipts](bugs/stolen-site-raises-credit.md) have their own entry.

## Verdicts: fixed

Any site could [keep any account out](bugs/any-site-sends-verdicts.md) with a reply. A verdict now counts only from the scheduler that got the claim, which needs no key:
it must name the stream's random player id. With its replies, a thief off the path reaches the accounts whose home is its own scheduler, 1 in 300, and the players that contact its site.

## False claims: open

A thief claims four earlier streams of an account, whose id it derives from the name. The account's scheduler then stops the real stream.

| Option | Result |
|---|---|
| A key for each site | Not built, because it does not help. "This account has four streams at my edge" is the site's own report, and is false |
| One other site never fills an account's limit alone | Built as an experiment, with true site identities, as such keys would give. The false claims then stopped nothing. But an account's players prefer one edge, so with a limit of 2 the third stream played on at another edge, and `LimitStopsTheNewestStreamButNoReplacementOfACrashedOne` failed. A limit of 1 would not hold across sites at all. Undone: it breaks a promise in plain use, to defend against a theft |
| The claim proves the account with its token | Not built. A session that was opened with a lease has no token, so it could not be counted. And every scheduler would get tokens that it can use |
| The player signs its updates with a key that its token names | Not built. It would work, but needs a change of every login service, and of the protocol |

False reports of load or of a shortage, and occupied fog slots, are a site's own statements in the same way. Nothing was tried for them. Keys for each site would end only the posing as another
site. They need a certificate in every handshake and lease, which players and fog nodes of 0.4.0 cannot verify.

Test: `OpenBugClaimsWithoutAPlayerStopNoStreamAtAnotherSite`.

## Backdated controls: open

A revoked operator with a stolen site signs a control with a version from before the revocation.

The experiment refused that operator's requests once an origin had signed the revocation. The backdated control was refused. So was a confirmed `revoke-nodes` that the origin had missed, which
`ControlThatTheOriginMissedSpreadsAfterItHasSignedTheRevocation` shows: a new site would use the revoked node. The origin gets the same bytes from a site in both cases, so no rule at the
server can separate them. Undone.

What is left to try: `revoke-operator` could first wait until an origin has signed every server's controls, as `rotate` does, and close the operator's earlier versions with a second control.
Today a rotation after the revocation has that effect. A control whose command has failed is signed and pending, and an honest site delivers it late too.

Test: `OpenBugRevokedOperatorCannotBackdateAControl`.

## Forged leases in a rotation: no fix within the promises

Any edge issues leases, and a viewer whose token has expired keeps watching through a rotation. The stolen site was an honest edge until its theft, at a time that no server knows. A lease that
it forges equals, byte for byte, one that it could have issued to a real viewer. That holds with a key for each site too. Refusing it therefore stops real viewers with expired tokens: those of the
whole cluster today, and those of that site with such keys. The forged lease [ends with its match](forged-leases.md).

## A rotation that keeps old files working: no fix within the promises

A fog node that was off during a rotation presents the same token as a forger of the old secret. A player with an old `cluster.toml` has only keys that the thief of both secrets has too, so
it cannot tell the thief's successor keys from the cluster's. Both must keep working after a routine rotation, and no file shows whether a secret has leaked. The operator states it with
`--retire-fog-tokens`. Where a file does show it, `rotate` now [needs no option](bugs/replaced-enrolment-secret-keeps-tokens.md).
