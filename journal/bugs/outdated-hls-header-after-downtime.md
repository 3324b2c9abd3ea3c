# An outdated HLS initialization segment was served if the packager restarted while the origin was down.

Status: fixed. Area: CMAF.

**Found by** a code review: K113. The manual stated it as a limit.

**Cause.** HLS has no run id.

**Fix.** The origin stores each media playlist's sequence number about every 10 s. If the first playlist after a restart has a lower one, the stored headers
are removed, and `status` names them.

**Cost.** A packager that restarted with equal headers used to continue. It must now upload them again, as in DASH.

**No fix is possible for the rest.** A packager that continues its numbering, or whose new run has passed the stored number, uploads exactly the playlists
of a run that never stopped. A rule by the elapsed time was rejected: an encoder's stall would look the same, and would stop a correct stream for good.

**Tests.** `UploadStoreTest.RestartRemovesTheHeadersOnlyIfThePlaylistHasGoneBack`.
