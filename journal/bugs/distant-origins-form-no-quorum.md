# Origins with a round trip of 800 ms never formed a quorum.

Status: fixed. Area: Origin.

**Found by** the simulator: the first part of K13.

**Cause.** A peer counted as responsive for 500 ms plus the round trip, but the estimate of the round trip was capped at
300 ms. A candidate had 1 s to collect a vote and copy the voter's chunks.

**Fix.** The cap is 2 s, and the candidacy allows for two round trips.

**Limits.** A commit takes one round trip and may take half the playout deadline, so a round trip of over 1 s needs a
longer `playout_deadline_ms`. The other part of K13 is a full disk. It stops publishing for up to 63 s, because the
alternative is to delete chunks of the last minute, and a restart repeats the wait, because only the monotonic clock
proves an age ([origin-full-disk.md](../origin-full-disk.md)). A disk below one segment of 4 MiB holds 8 s of a 4 Mbit/s
stream, so it could publish 8 s of every 63 at best. None of this was changed.

**Test.** `DistantOriginsTest.PublishAtARoundTripOf800Ms`.
