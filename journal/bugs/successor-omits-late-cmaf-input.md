# If a leader failed while it stored late CMAF input, the rest was lost, although the uploads had status 200.

Status: fixed. Area: CMAF.

**Found by** a model tester. Three origins got uploads for 24 s without a leader, and the new leader was stopped or killed 0.7 to 1.6 s after its election. In five of six runs, `fetch`
exited with 0 and lacked up to 18 segments. Without that second fault it lacked none. Release 0.4.0 does the same.

**Cause.** `LateInputStore::fill_gaps` knew only MPEG-TS, on the assumption that CMAF records are still at the source. Uploads are not. A standby also kept only 30 s of input once the
publication had resumed.

The loss varied for a second reason. A standby may learn an epoch's clock after its first chunk, whose wall time is then 0. The successor took that for the time of the gap, and so stored most of it by accident.

**Fix.** For each recent gap, the successor stores the bytes of each object between the last stored one and the first that is published after the gap. They get the gap's own anchor: `fetch` truncates
an object if its start follows its end. Both formats now share `InputRetention`. No run of six lost a segment afterwards.

**Limit.** A gap is not filled if the source has restarted since its start, because names may recur.

**Tests.** `CmafLateInputTest`.
