# Bytes that were still uncredited at the end of a match were lost

Status: fixed. Area: Accounting.

**Found by** a model tester. With a scheduler paused for the last 40 s, 97% of the bytes were credited. With a partition between
players and scheduler from 15 s before `end-match` until 6 s after it, 26% were.

**Cause.** The open requests ended with the session. The scheduler also discarded a node's allowance 15 s after its last used slot.

**Fix.** The next session of the same account inherits the requests and repeats them in the order of their serials. It also requests
the remaining balances, but only until its admission, because they would count for the new match. That alone left the paused
scheduler at 96.5%, so an unused allowance now lasts for 10 minutes, as a request does. Its size is unchanged. The two cases now give
99.8% and 99.6%. A scheduler keeps an entry for each departed node for those 10 minutes.

A late repetition would have counted for the next match, so it counts for the match of its first transmission.
[An exit](uncredited-bytes-lost-at-session-end.md) still loses uncredited bytes.

**Test.** `MatchEndCreditTest.NextSessionRepeatsUncreditedReports`.
