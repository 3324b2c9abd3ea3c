# The next site keeps a copy of each scheduler's credit

*Replaced in part* by [delivery-files](delivery-files.md).

## Problem

One disk held 400 days of what the owners of 5,000 fog nodes are paid for. After its loss, `fleet export` wrote short totals and
exited with 0.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| The operator's backup | It is a manual step on 300 machines, and nothing notices a loss |
| HTTP between admin addresses | Servers do not know each other's, and those need an operator's credential |
| Push the files to the next site | All sites share one secret, so any stolen site could overwrite any copy |
| `export` merges the copies | It would fetch each file instead of one sum per server, and a lost disk would leave a single copy for good |
| **Both sites pull, over the schedulers' existing channels** | Chosen. The holder pulls newer files, and the owner pulls those that it lacks. The export is unchanged |

A channel proves only that the peer is a server, but an address is a site. So an answer goes to the address of the site that the
request names, and counts only with the request's random nonce. A site can thus read only its predecessor's files.

A file's version is the sum of its bytes, which never decreases. Closed files then need no special case, and the open one is copied
every minute too, so a lost disk costs a minute instead of a day. A damaged file has no version, and is restored like an absent one.

## What a stolen neighbor could do

Restoring gives the next site a way to write into the owner's directory. Two rules came from asking what it could destroy:

- A version that lowers any row is ignored. Otherwise one large row could replace a day.
- Files of future days are ignored. Retention counts days, so 400 of them would have deleted all true files.

It can still add credit, as it can in its own files.

## Limits

A transfer waits for each page of 1,000 bytes. By estimate, a day of 5,000 nodes has 150 kB, and takes 3 s at a round trip of 20 ms, so
400 days take 20 minutes, newest first. The used serials are not copied. If the site list changes while a disk is lost, the copies are at
the former neighbor, and have to be moved by hand.

## Two wrong totals that a tester found

Both made `fleet export` exit with 0.

- A scheduler came back with an old disk, restored its file, and restarted again before any new credit. Its old checkpoint then
  overwrote the restored file: 12.8 of 17.8 MB. A checkpoint now replaces only a file that lacks one of its bytes.
- A scheduler with an empty disk could not reach the next site, and took the timeout for "nothing to restore": 8.9 of 17.8 MB. It
  cannot tell an old disk from an intact one, so it now answers no export until that site has answered once.
