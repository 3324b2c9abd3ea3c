# One encoder for all origins, across restarts

**Problem.** Each origin process activated the sender whose packet came first. Two testers put the backup encoder on air with
nothing but the runbook's rolling restart: over 730 frames in one run. See [the bug](bugs/restart-selects-backup-encoder.md).

| Option | Verdict |
|---|---|
| Order the encoders in the configuration | SRT with a passphrase has no list of addresses, and a restart would undo a takeover. |
| A standby takes the leader's encoder as its default | The wrong sender is still active for 2 s and a keyframe interval, during which the standby is ready. `switch-encoder` behaved so, and 5 and 6 of 8 rolling restarts sent the backup. |
| A versioned choice, and no other sender until the chosen one has had time to arrive | Chosen. |

The active origin raises the version whenever its encoder changes. Every origin adopts the highest version from any peer, and
stores it in `input_encoders.json` on a worker thread. A version needs no knowledge of who leads, so the last status of a dead leader does no harm.
The choice travels in the opaque record that already had the codec headers. Release 0.4.0 ignores the new keys, and a record without
codec headers. Parameter sets that do not fit into a status displace the choice too, and each origin then has only its own file.

After a start, only the chosen encoder can become the first active sender. Readiness needs no new rule: a standby without input is not ready.

| Case | Another encoder is relayed after |
|---|---|
| Another origin relays the chosen one | 15 s, below the 20 s after which an origin without input is ready |
| Otherwise, UDP and RTP | 1.5 s, which covers the selection of a program |
| Otherwise, SRT and RTMP | 7 s, because an SRT caller notices the end of its listener after 5 s |

A chosen encoder that arrives later, within 30 s, takes over at a keyframe.

**Costs.** If the chosen encoder fails or changes its address while a lone origin restarts, the stream resumes 1.5 or 7 s after the start instead of 0.4 to 1 s.
Input of the first 100 ms is queued, and on one of three origins up to 1 s, until another has answered. Each status between origins grows by about 50 bytes.
Encoders with one IP address cannot be told apart.

**A wrong guess.** The first version still sent 131, 0 and 403 frames of the backup in three runs. The primary became active with its
tables, before its first frame, and the backup replaced it 20 ms later for sending "no video" since the infinite past. The 300 ms now count from the activation.
