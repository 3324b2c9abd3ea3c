# Checking the manual of 0.4.0

## Problem

Three rounds of redesign had each added their sentences to the manual. Its results were of 22 commits, of which 19 belong to earlier releases.

## Method

A model that had written none of this code read every page as a user. It ran the tutorial's commands and most of the runbook's in a
network namespace, and compared the sections on admission, `fetch` and the chunk format with the source. A script looked up each
identifier and option of the manual in the repository. Most numeric constants were not checked. All judgements are model-labelled.

| Find | Correction |
|---|---|
| `fetch` was said to work with an edge's configuration. It does only in `fogrelay up`, whose roles share `keys/` | The page names the origin's |
| The protocol lacked the CMAF records, the chunk's media time and the origin's messages, and said that old check-ins are ignored | Added and corrected |
| The guide to a rollout named a file that `fogrelay up` does not write, and no test followed its steps | `test_rollout_guide.py` deploys the guide's table, and runs its commands against Shaka Player |
| `rotate` told the operator to repeat the controls that `status` names, but it names none | It refers to `audit` |
| The stored data of 0.2.0 and of the second 0.1.0 had no test | Each release wrote a fixture, and both open whole. After 0.1.0, even an undone control such as `end-match` stays unsigned and blocks a rotation until `start-match` is repeated. The changelog says so |
| Three open bugs of players had no test | Each now has one that is expected to fail |

## Where the exceptions went

Admission, `fetch` and accounting had become lists of exceptions. Deleting those would have lost limits that still hold, and keeping them hid the rule.
The operators' pages now state the rule and what can go wrong. The ledger's terms, the queue's classes and the receipts' serials are in `internals.md`.

## A regression that only a new measurement showed

The documents blamed the longer delay on the keyframe hold, which needs a full cluster. On a cluster with room, `measure_web_player.py nat` gave these
p99 values from camera to screen, in ms, on the same two cores, one run after the other:

| Program | Full cone | Address-restricted | Port-restricted | Symmetric |
|---|---|---|---|---|
| 0.3.0 | 669 | 708 | 780 | 735 |
| `354d2b94` | 1,309 | 1,336 | 1,535 | 1,407 |
| The same with `low_delay` | 679 | 740 | 671 | 667 |

We first suspected the two cores, which the other rows rule out. The medians are equal, so the delay is a short episode, presumably when the fog nodes die. The likely cause
is the [request budget](request-budget.md), which holds a loss of up to three stripes until 55% of the deadline, while the page buffers 0.3 s. That was not traced.
An edge with spare CPU time gains nothing from the wait.

## Names

Of the ten names that a design review listed, the last three became `InputMetrics`, `tombstone_watermark` and `send_tcp_hellos`. The stored key
`forgotten_version` stays, because released files have it. `Timeline` still names a class in `media/containers` and one in the player, and *drain*, *break* and *home* each keep
two meanings. Those renames touch headers that most files include.
