# A silent CDN stopped a loader's picture for up to 6 s, although it had a backup.

Status: fixed. Area: CMAF.

**Found by** the [check of the promises](../promises-under-faults.md).

**Cause.** The timeout of 4 s exceeded a low-latency player's buffer.

**Fix.** The loader changes 0.8 s before the buffer runs out, but after 1 s at the earliest.

**Cost.** A CDN that holds an early request for that long also counts as silent, and the backup then goes first for 30 s.

**Test.** `test_backup_replaces_a_silent_cdn_before_the_buffer_has_run_out`.
