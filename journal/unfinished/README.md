# Unfinished redesigns

None of these patches is ready to merge. Each names its base commit. Delete a patch when its work is finished.

| Patch | State |
|---|---|
| `controls` | Controls in the simulator. 17 of 30 schedules from seed 100,000,000 fail, none traced; ten break `join_unanswered`, perhaps because of the checker. Its exemptions need a review, and `submit_request` must sign requests |
| `index` | The signed stream index as a library. No server emits records |
| `playlog` | The player's playback log. Unverified |
| `input` | The origin's input in media time. Unverified |
| `counts` | Cumulative receipts, with design notes. Never compiled |
| `clients` | The scheduler's half of receipts in corruption reports. Without the player's half, honest reports stop counting |

What failed: these were built at once as large changes to the same few files, so they blocked each other.
