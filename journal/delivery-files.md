# An export counts each delivery file once, wherever it is

## Problem

`fleet export` added one sum for each server, and exited with 0 for three wrong totals. It [omitted a removed site](bugs/export-omits-removed-site.md),
[doubled a reused machine](bugs/reused-machine-doubles-credit.md), and [read a flipped bit](bugs/flipped-bit-replaces-copy.md). A
[lost disk](bugs/lost-disk-loses-credit.md) also cost a scheduler's last minute and all of an edge's figures, and the used serials, so repeated
receipts could count twice. All come from guesses: that a directory's files are its site's, that valid JSON is intact, and that a copy is current.

## The file

| Option | Verdict |
|---|---|
| An object with a header and the rows | Every reader of the rows would break, including operators' scripts |
| A checksum in a second file | Two writes that are not atomic |
| **A last row without bytes, with the sites, the state, a MAC and a checksum** | Chosen. No flipped bit turns it into a file of 0.4.0, which has no such row; a test flips each bit |

A server gives its files of earlier releases that row at its first start.

## The export

| Option | Verdict |
|---|---|
| Fail while a removed site has copies | It would fail for 400 days |
| Send each file's rows | By estimate 180 million rows for a month of 300 sites |
| **Each server lists its files and copies, with the sum of its own files** | Chosen. The command selects the newest version of each name, and asks again only the servers whose selection differs |

The export thus no longer waits for a restore. A copy whose owner has left the list, has another neighbor, or does not take it back is *adopted*: the
holder moves it among its own files, so that the next site copies it. A file is *open* until it has had no bytes for two receipt periods, or its site is
drained. An open file of a site that is gone lacks its last seconds, and the export says so.

## A lost disk

| Option | Verdict |
|---|---|
| Fail the export after each lost disk | True, but the credit stays lost |
| Confirm a receipt only once it is copied | By estimate, nodes would send each receipt up to five times on a full site, and those of 0.4.0 would fall behind |
| Put the serials into the day files | Simultaneous matches interleave them: by estimate 20 MB for a full site |
| **The copy includes the checkpoint, and nodes keep a stored receipt until it is copied** | Chosen. A status names the first serial without a copy, and the process. After a change of process, the node repeats what the new one lacks |

The next site asks every 2 s for a snapshot: the checkpoint, all versions, and the files that changed since its last complete copy. It stores
them atomically, and its next request acknowledges that. A scheduler credits no serial from before its start until it has merged the copied serials. If the next site is silent, it
goes on after 3 s with its own checkpoint, or after 5 minutes without one. Edges use the same copier, but nobody repeats their last seconds.

The design first had a flaw. A site moves, nodes repeat the uncopied receipts at the new machine, and then the old machine returns as another site, with a
larger version of the file: those receipts count twice. A file that a new disk restores is therefore *frozen*, and outranks every other version.
An end-to-end test then found a file that was too new to have any copy, and credited 100.6%. The export now names an open file that its site has continued without.

Freezing had a bug of its own. A site that moved to its former neighbor's machine froze the old copy there, and seeds 5 and 7 lost 10 and 14%. The run passed, because
the export named a dead site, so it now bounds that loss too. A local copy is used only if the next site has none.

## A stolen site

The next site could raise a site's files for good, by offering higher copies. With copied serials it could also have blocked all credit.

| Option | Verdict |
|---|---|
| Each process signs its files, and the name has the key's hash | It protects existing files, but a forged new file earns as much |
| A key for each site, from `fogrelay configure` | It would also cover a lost disk, but changes every deployment and the rotation. Not built |
| **Each disk has a random key, and restores only what has its MAC** | Chosen. Only a new disk, or a damaged file, takes the next site's word |

The first version also refused a checkpoint without the disk's MAC. Seed 3 of the random run then moved a site back to its earlier machine, which lacked the
serials of the machine in between, and credited a node too much. That machine cannot be told from a thief without a key for each site. Such a checkpoint now counts for the
serials from before the start, and nodes continue above those. A thief can thus void the receipts that nodes hold when the previous site's scheduler restarts.

Every file also names the sites that have passed it on, and the receiver adds the sender. `--exclude-site` thus removes all files of a stolen
site. Its forged receipts at other schedulers [remain open](bugs/stolen-site-raises-credit.md).

## Results

`tests/e2e/credit_faults.py` runs eight random faults on four sites, 17 to 20 s apart, with `receipt_interval_ms = 1000`.

| Run | Fog bytes, of the kernel's count | Edges |
|---|---|---|
| One site of two loses its disks, with 0.4.0 | 75.0% | 66.2% |
| The same, now | 99.9% | 99.2% |
| Seeds 1, 2 and 4 | 99.99% or more, and no node above its count | 100%, 37% and 100%. In seed 2, an edge lost its disk seconds after the joins, which are most of its bytes |
| Seeds 8, 9 and 12 | 99.95% or more | 100% |
| Seeds 3, 5, 7, 10 and 11, in which one or two sites die | 96.7 to 99.6%, and the export names those sites | 100% |

## What it costs

- Protocol 3 gains three fields. Sites of 0.4.0 and of this release copy nothing from each other, and `fleet export` needs all servers upgraded.
  Fog nodes of 0.4.0 ignore the fields, and lose the uncopied seconds of a lost disk.
- A checkpoint is written twice, the second time without its files. By estimate, a full site sends 0.9 MB for each snapshot, in 18 s at a round trip of 20 ms. That was not measured.
- A node keeps receipts about 6 s longer, and stays awake for that. While the next site is down it keeps them for 13 minutes: by estimate 0.9 MB for 174 subscribers.
- A drain ends a few seconds later, and at most 15 s.
- A stolen site's own credit stays in the export after its removal, unless `--exclude-site` names it.

## What remains

- A cluster of one site has no copy, and neither have two neighbors that lose their disks together. The export
  [says so](bugs/lost-disk-is-not-exported.md).
- If the site list changes in the seconds in which a disk is lost, the serials stay at the former neighbor, and receipts that were copied in the last 6 s can count twice. The export says so.
- A file without any copy, because it is seconds old or the next site is down, can count twice unnoticed if its site moves and the old machine returns as the same site, or has closed the file.
- A dead site's last receipts could be credited by its successor, which has its serials. Nodes hold them for 13 minutes, and operators seldom remove a site
  that soon, so the export names the gap instead.
