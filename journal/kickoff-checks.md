# What the checks before kickoff see

**Problem.** Testers found six ways in which `preflight` printed "Ready for kickoff" for a match that would not play. The alerts and the problems
of `status` had grown separately, so a code review compared them, and listed the causes of a denial or a stall.

**Options.**

- `preflight` joins a player. That covers any cause on one path, but needs a token of the login service, which only that service can issue. It
  also sees one edge of up to 1,400, and no missing redundancy. `rehearse` already does it.
- Servers report the missing facts, and one function turns statuses into problems for `status`, `preflight`, the operations page and `rehearse`.
  This was chosen. It needed five metrics, and each edge's settings in its status.

| Alert or cause | Before | Now |
|---|---|---|
| No login key | Nothing | Critical |
| `KeysUnreadable`, for login keys; an invalid prefix file | Nothing | `preflight` fails |
| Every token has the wrong key, issuer, audience or claim | A note | Critical while no viewer is admitted or waits |
| A clock is wrong, so tokens are refused | Nothing | `preflight` fails at 10 s from the servers' median |
| An edge or origin does not reach an origin; a site is not announced | Nothing | `preflight` fails |
| A rollout without a CDN | A note | Critical for MPEG-TS |
| `NoPackager`, `InputAboveDeclaredRate`, a failing source, all edges drained | Warnings | Critical |
| `OriginStorageFailing` | A warning | Critical if most origins have it |
| `CreditNotCopied` | Nothing | A warning, and a note of `preflight`, because the match plays |
| `KeysDiffer`, `InputStopped` at a standby | `preflight` fails | Unchanged. The match plays, and each step of a rotation shows the first |
| `FogNodesLost`, `InputDiscarded` | Nothing | Unchanged. They describe the past; the capacity check and `rehearse` see their effects |
| The other alerts | A problem | Unchanged |

**What no status shows.** The players of a CMAF stream get the CDN from their own configuration, so a rollout is a note there. A login service
that signs with an unknown key shows only once a viewer tries. A firewall in front of the edges shows only in a rehearsal from outside.

**Refused clients.** Any large audience has some, and pages with an expired token stay open for days. So the problem is critical only if no
viewer is admitted, and an edge has refused a token for a cause that a configuration can have.

**The first 30 s of a track.** Requiring 30 s of input would fail every `preflight` that directly follows the encoder's start. Raising the alarm
early would be false for a passage of high rate that a later one offsets. So only `preflight` uses the mean so far, with an allowance of one
second, one segment and the buffer.

**Differing controls.** A difference was excused while any server had recently changed that kind of control, so a revocation every 10 s hid a
missing one without end. Each server now reports the digests that it has had in the last 10 s. A server that lags shares one of them with the
majority, and a server that lacks an earlier control shares none.
