# `report` omits the last plays and skips of each match

Status: fixed. Area: Operations.

A model tester found 67 of 82 plays without any fault, and 22 of 85 skips after an outage across the end.

**Cause.** An edge acknowledged the counts of an update that it answered with `ended`, and gave them to only one of its meters.

**Fix.** Every answered update reaches the one meter, and a session's unaccepted counts pass to the next one. The start of a match ends the
log's interval, so a report has nothing of the previous match.

**Tests.** `FinalCountTest`, `OmitsThePreviousMatchsPartOfTheFirstInterval`, `test_all_views_have_the_players_plays_and_skips`.
