# The test of the operator's five views failed on a busy machine.

Status: fixed. Area: Tests.

**Found by** one run under load, and two of six runs at once.

**Cause.** The test subtracted the process's counter from the recorded sum while players reported, but a thread updates the sum later, so 14 plays seemed lost.
It also took the oldest "No edge answers" for its first outage. A dashboard that starts before the edges records an earlier one, without viewers.

**Fix.** It reads the sum before the edges are killed, while the players are paused, and checks the viewers of both of its outages.
