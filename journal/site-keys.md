# What a site's keys open

## Problem

The cluster secret derived every content key, and was all that an origin proved to edges and to other origins. A stolen
site could decrypt any copy of an origin's log or of recorded traffic, and act as an origin. This was read in the code.

## Options

| Option | Verdict |
|---|---|
| A key pair for each site | Best isolation, but leases, tickets and fog tokens must verify at every site. Not built |
| A new secret file for origins | Every configuration and sync command would change |
| Derive what only origins may have from the signing seed | Chosen. No role gets a new file |

A rotation deletes the old seed while the log still has its chunks. Each generation therefore stores its predecessor's
content secret, encrypted with its own. A generation without that link is from an earlier release, so old logs open
unchanged, and the first rotation ends the exposure.

An origin sends a chunk's key and the next one before the chunk, again each second, and with each fetch. An edge completes
no chunk without its key, so a lost grant costs one repair, and an origin's crash leaves no chunk that nobody can open.
Channels to an origin use the X25519 form of the signing key.

See also [edge-claims](edge-claims.md), [forged-leases](forged-leases.md) and [login-key-pair](login-key-pair.md).
