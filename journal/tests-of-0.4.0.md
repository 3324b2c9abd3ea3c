# Tests of 0.4.0 from an operator's view

Unchanged programs ran as separate processes in private network namespaces, on commit `0a056be5` unless a row names another. The
generated `deploy` ran with a mock `ssh`. Each find was repeated, and passed without its trigger.

## What was found

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 1 | A DASH packager restarts on the same timeline, with other bytes, during a segment | The origin repeats the request and skips the known bytes without comparing them. The gateway and `fetch` return the old prefix with the new suffix as a complete object | Equal, if the bytes stay the same | [Fixed](cmaf-object-identity.md) |
| 2 | The same restart changes the initialization segment | The gateway served the old one for the remaining 40 s of the run, and `status` showed no problem | HLS with a discontinuity reloads it | [Fixed](cmaf-object-identity.md) |
| 3 | A lone origin and its packager restart together, and segment names recur within 30 s | No reset record is sent. The gateway serves the previous run's segments for 12 s, and then one that mixes both runs. DASH and HLS | Equal, if only one of them restarts | [Fixed](cmaf-object-identity.md) |
| 4 | The MPD fails or is refused while segments continue, as with one period that has a WebVTT file without a template | The gateway serves the last good MPD without a time limit, so viewers miss the new periods | Periods with templates are equal | [Fixed](cmaf-object-identity.md) |
| 5 | One period has a `BaseURL` on another host | Nothing is pulled, not even later periods, while it stays in the MPD. `status` names the cause | Equal on the input's host | [Fixed](cmaf-object-identity.md) |
| 6 | FFmpeg's HLS with segments of 6 s, at a constant rate | `status` reports input above the declared rate in 76 of 80 samples, and no input in 13. Playback is complete | 0 of 80 with segments of 1 s | [Fixed](cmaf-object-identity.md) |
| 7 | A control succeeds while the lone origin is down. Then its credential is issued again, or the keys rotate | The origin and a replaced site refused the control, and that site admitted the revoked account | Passes, and so does 0.3.0 | Fixed in `5d9d3e4c`, and confirmed |
| 8 | Fog nodes of 0.3.0 are idle during the upgrade | Neither their logs nor `status` named a cause. Enrolled nodes reported "the token of another node" | Awake nodes were listed | Fixed in `174125ff`, and confirmed |

The manual now also says what released nodes report, and that a new fog token needs a restart and does not work in 0.3.0.

## What held

- **The upgrade.** The state came from 0.3.0, with one and with three origins: two rotations, an added site, ten kinds of
  controls, named and revoked operators, and seven fog nodes. Controls, audit log, session records, all five exports, and the
  nodes' caps and usage were the same afterwards. So were the stored chunks, also after SIGKILL and after a further rotation.
  A site with an empty disk received the controls. Sites that started before the origin knew which of two matches had ended.
  Restoring the backup worked. At `7e49824e`, both choices of the login key behaved as the changelog says.
- **Refusals.** A released player names `old protocol`, and upgraded servers do so for a released edge. With a released origin,
  no log names it.
- **Controls and keys.** Controls outlasted the revocation of their operator, two rotations followed by the loss of the origin's
  disk, and a site that was off during the upgrade and a rotation. A revoked operator reads no document. Fog tokens were renewed
  in an awake and an idle fleet, across a node's SIGKILL, a scheduler's SIGKILL and a pause for a whole rotation.
- **Input.** UDP source lists held on IPv4 and dual-stack sockets, and RTMP keys with and without a list. No log or admin
  document contained an RTMP key or a source URL's token.
- **CMAF.** A synthetic source had video, audio, audio description, subtitles, MPD events and periods, as chunked DASH and as
  HLS without parts. Its viewer had no CDN. Every complete response equalled the source's under an origin's restart or pause, the
  loss of one or all edges, stalls of 1 to 14 s, and a packager's restart on a new timeline. At `05c0de41` the same held with 45%
  loss and with outages of up to 20 s. With three origins, killing or pausing each in turn cost no object.

A wrong start: the first CMAF runs used the `player.toml` of `fogrelay up`, whose `cdn_url` is the source. The CDN then hid
every missing object, and find 5 passed.

## The changed tests since `4d55b242`

| Test | Verdict |
|---|---|
| `RemovedLimitTest` | Stricter: the restart must get the top rendition in both cases. As before, it does not check how many others play |
| `test_upgrade.py` | As strict. It replaces the control secret as the changelog says, and `test_stolen_site.py` checks that the old one is refused. Its state is from 0.1.0, so only the controls have a fixture of 0.3.0 |
| The `CatalogMessage` recording | No stored data lost its check: edges store stream names, and `SignedDocuments` still holds a signed catalog |
| The schema comparison, and the `Channels` recording | Weaker, and right while no release speaks version 3. Nothing detects a renumbered field until [they are restored](protocol-version-3.md) |
| `CheckIns` | Weaker: no recording holds the present check-in or its reply. Its replacement required the behaviour of find 8 |
| The two tests of expired tokens | Stricter: they check the denial, its cause, and playback with a new token |
| The test of missing codec headers | Stricter: real processes, the origin's error, no playback, and recovery |
| `released_player_test.cpp` | Rightly deleted, but the index still lists its two bugs as open |
| `test_origin_that_restarts_alone_keeps_end_match` | Narrower: the half about a rollback went with that code |
| CMAF's changes | As strict. `message_names.h` gains a field. The players' test now waits for the sixth segment instead of the third, so no test joins a shorter stream |

## Not reached

Real packagers under these faults, HLS parts under faults, CMAF rendition switches under faults, HTTPS sources, browsers, load,
multicast, the Debian packages and systemd, full disks, and an upgrade with a packager.
