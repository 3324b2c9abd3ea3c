# Key rotation

## Problem

One cluster secret derived the servers' identity, content keys, leases, fog tokens and the control secret, and every
home had both public keys in a file. A new secret left no fog node and no viewer. A new login key took a restart of
all 600 edges and schedulers.

Only the chosen options below were built. The others were rejected by argument.

## How secrets reach servers

| Option | Verdict |
|---|---|
| A control that carries the secret | Admin connections are plain HTTP, and the old secret may be the leaked one, so it needs its own key exchange. Packagers have no admin port. A server that was down misses it |
| One file with times for activation and retirement | One copy instead of three, but a failed copy becomes an outage at that time |
| **The same two files, reread every second, in three steps** | No configuration changes, and a file of release 0.1.0 is a ring of one generation. The command starts a step only when all servers report the previous one |

Both keys rotate together. One number then names the server key, the signing key and the secret of a content key.

## How public keys reach homes

| Option | Verdict |
|---|---|
| An offline root key | Homes of release 0.1.0 do not have it |
| In the signed site list | A player stores nothing, so each join would fetch 6 pages, one per 2 s, before its first chunk |
| **A certificate chain, in the channel** | No role needed logic for it, so the browser player got it unchanged. Nothing is sent before the first rotation |

The first plan deleted the old server key at retirement, and so needed a second path for boxes that were off.
But answering under a leaked key costs the server nothing: only accepting credentials from it does. A client with old
keys is exposed to their thief in every design. Servers therefore keep all static keys, and the connect packet names
one in the field that was zero without a lease.

A server holds a new client's first message until the client confirms the keys. Otherwise the loss of one update would
let chunks arrive that the player takes for corrupt.

## Which secret decrypts a chunk

AES-CTR has no tag, so a wrong key would play garbage. The mapping must not depend on when a server loaded its files.

| Option | Verdict |
|---|---|
| A first key id per generation, in the ring | Ids depend on a setting and on each track's history, which the command does not know |
| The generation whose signature verifies | Players would hold two keys with one id |
| **The generation in the id's high bits** | Earlier ids are below 2³⁰, so old logs open. The low bits carry over, so edges hand out the next generation's keys in advance |

Without that advance, all 40,000 players of an edge would ask for the key within one chunk interval.

## Fog tokens

A box that was off and a thief both have only an old token. So old tokens stay valid until a separate step, and
each box gets a new one on contact. The same renewal serves a thief who is connected at the time; docs/security.md
says so.

## Login keys

The signature used to be verified before any JSON was parsed. `kid` needs the header first; the algorithm is still
that of the key. The URL is fetched with libcurl, for its proxies, redirects and certificate checks, on a thread of its
own. Playback must not depend on the login service, hence the stored copy.

## Operators

A credential derived from the cluster secret and a name needs no file on servers, but a rotation would lock out every
operator in the middle of an incident. An Ed25519 key per operator outlasts rotations. Revocation is a control, since
it must not wait for a copy of files.

## Evidence

| Test | Result |
|---|---|
| Virtual time: two rotations, servers loading each step 0.5 s apart in alternating order | No skip, and no request for a missing key |
| A player and a box with the first keys, after 14 rotations and with lost replies | Both join |
| Real processes: native players; Chromium with three origins | No skip |
| By hand from the packaged files, with separate key directories and a packager | No skip, also across a timeout of the command |

## Exit status 0 means new keys

`rotate` took a server with older files as the sign of an interrupted rotation, completed that, and exited with 0. The
keys that the operator wanted to replace stayed. `--retire-fog-tokens` alone did the same by design. Recording in the
files whether a rotation had really been interrupted would not help: the staged keys can be the leaked ones. So every
run now ends with a generation that it has created. The cost is one more generation and 60 s after an interruption.

The servers audit each step when they load it, so a rotation by configuration management is audited too.

The name of the origins' election in etcd came from `origin_public_key` in `cluster.toml`. The manual told operators to
update that after a rotation, and an origin that restarted with the new file would have won an election of its own. The
name now comes from the key ring's first generation.
