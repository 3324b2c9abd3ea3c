# During a rollout, viewers that played from the CDN counted as waiting.

Status: fixed. Area: Operations.

**Found by** a tester of the change that [counts each viewer once](../one-count.md). With `set-rollout 0`, `status` showed "New viewers wait", and 0.4.0 did not.

**Cause.** A viewer had a CDN only by its own report or by an overflow URL. Players of 0.4.0 send no report, and no report covers `cdn_playlist_url`.

**Fix.** The edge also uses that setting. Outside the rollout, a player without a report counts as on the CDN, as it did in 0.4.0. So does a player that has a playlist and cannot play it, as with an overflow URL.

**Test.** `ViewerMeterTest.AViewerOutsideTheRolloutWithAPlaylistOrWithoutAReportIsOnTheCdn`.
