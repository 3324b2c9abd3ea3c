# First use by a new user and by an operator

## Problem

Every test of the packages and the docs had run on a development machine, with absolute paths rewritten
and without systemd. Nobody had followed the README on an empty system, or docs/deployment.md at all.

## Method

- **New user:** `debootstrap --variant=minbase bookworm`, then `git` and `make`, a clone of a `file://` URL
  and `make demo`, on 8 shared cores with an empty compiler cache. Headless Chromium outside that root
  opened the printed URL and pressed all three buttons.
- **Operator:** seven `systemd-nspawn` machines, each booting its own systemd 252 in its own network
  namespace, on one bridge with an MTU of 1,500: three origins with etcd, two sites, a home with 7 fog
  nodes, and one for the dashboard, Prometheus, ffmpeg and 6 to 31 players. They share a kernel and a
  clock, so the `sysctl` step and clock skew were not exercised.

## Time to a match on screen

One run each. Both showed video 1.5 s after the page opened, and no skip after the three buttons.

| Run | Packages | Download | Installing | Building | Total |
|---|---|---|---|---|---|
| One package list, a user with sudo | 752 | 414 MB | 173 s | 174 s, in two parts | 351 s |
| Build packages only, root | 655 | 266 MB | 125 s | 111 s | 253 s |

Only the installation is comparable: the first build stopped at `npm ci`, because the empty root did not
trust the certificate of this network's package proxy, and the machine's load differed. The list had
given a person who only wanted the demo Chromium, nftables and a running etcd service. Debian's `npm`
still brings hundreds of packages to fetch two files; downloading those directly would put a registry's
address into the build, and ignore the user's own registry settings.

`make test` as the user with sudo, on a third empty root, needed no undeclared package; 15 tests that need
root are skipped. Its first run failed 38 tests on "Warning: using insecure memory!", which libgcrypt prints
inside ffmpeg when `mlock` is denied. That was the container: they pass with `CAP_IPC_LOCK`.

## What went wrong, and the fix

| Observed | Fix |
|---|---|
| **The encoder died, and `status` listed every server as ready with 9 viewers playing.** The page's headline had no rule for it either. Only Prometheus noticed. | Both report the input rate, and say when it is zero or above the declared rate. |
| `systemctl enable --now` succeeded with an invalid file, and the unit restarted every second. | `ExecStartPre` runs `--check`. `Type=notify` was no option: an edge is ready only once a stream flows. |
| The dashboard's unit exited, because it could not read the control secret in the shared `operator.toml`. It also ran as the user that owns the keys. | Only controls read the secret. The unit has a dynamic user, and its address and video URL are keys of the file. |
| The documented ffmpeg command ended when the origin restarted. | The `tee` muxer with a recovering `fifo` reconnects after 6 s. |
| Three origins were recommended, with no word on setting up etcd. | A tested recipe with mutual TLS. |
| Origins use etcd only in an election, so a dead etcd or an expired certificate would first show in a failed failover. | Each origin reads the register every 2 s; a metric, an alert and `status` report failures. |
| Lowering the encoder and then `set-rate`, as the runbook says, raised the critical rate alarm: its 30 s mean still held the old rate. | The alarm compares only input that followed the change. |
| `journalctl -p err` was empty, lines had two timestamps, and an edge that lost the origins logged nothing. | Syslog priorities, and a line at each change of readiness. |
| `up` printed `fogrelay status ...`, which is not on the PATH in a checkout. | It prints the name by which it was started. |

**Wrong guess:** the first reconnecting command copied from an MP4. After a reconnection FFmpeg 5.1's
automatic `h264_mp4toannexb` filter stayed at its end of file, and nothing arrived. Naming the filter fixed
that, but then `-stream_loop` dropped all video at the first loop. The example now reads a transport stream.

**Not fixed:** a player whose cluster file names unreachable addresses says nothing.

What worked at once: installing, upgrading with edited files and keys, removing and purging; `up` with
loopback only; the library example with CMake and pkg-config; the sandbox, whose `systemd-analyze security`
exposure further options took from 3.7 to 1.6; adding a site; and booting all servers in reverse order after a power cut.

## Times in that deployment

One run each, by polling `fogrelay status` every 0.1 s. No step but the deliberate one skipped a chunk.

| Action | Until | Time |
|---|---|---|
| Any control | Every server has confirmed | 13 to 30 ms |
| `resume-joins` | A waiting viewer plays | 0.14 s |
| `exclude-sites`; `include-sites` | No stripe comes from fog nodes; 90% do | 1.0 s; 5.9 s |
| `set-rate`, with the encoder restarted at a third of the rate | 7 waiting viewers play | 2.3 s |
| `drain`; `drain --cancel` after a restart | The command returns | 2.0 s; 3.0 s |
| SIGKILL of a scheduler; an edge; the active origin of three | Ready; ready; another is active | 1.3 s; 4.1 s; 0.5 s |
| The encoder stops | `STOPPED`; the alert fires | 1.7 s; 18 s |
| Two of three etcd members stop | `status` says so; the alert fires | 3.2 s; 24 s |
| The players' link is throttled to half of their need | `status` counts skips; the alert fires | 5.3 s; 20 s |

The players logged 1,226 skips in the last case, and `status` counted 1,226.

## The SRT passphrase

An open SRT port lets anyone replace the match. A first `ffmpeg ... srt://127.0.0.1:9999` must still work.

| Option | Why not |
|---|---|
| Always require a generated passphrase | Breaks the first command, to protect a loopback port. |
| Require it when the listener is not on loopback | Breaks a local encoder on `srt://0.0.0.0:9999`, which is how people write a listener. |
| Warn | The default stays unsafe. |

So `up` always generates one, and a listen callback removes it for callers on the same machine. The cost is
that a local encoder must not send it. `fogrelay origin` has no such exemption by default, and refuses to
start on another address without a passphrase unless the file sets an empty one. UDP and RTMP have no
authentication to turn on, so `up` only says who can publish.

## Files as people save them

The seven configuration files and a scenario were each rewritten in 24 to 28 ways: other line ends, scripts
in comments, quoted numbers, a code fence and so on. None was misread and none crashed a reader. Forms that
TOML forbids are rejected with their line and column. Three messages misled, and were changed: a quoted
number "expected an integer", and an empty file or a missing `cluster_file` asked for `origin_public_key`.
