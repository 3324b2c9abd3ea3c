# Edges that returned after an outage stayed nearly empty while viewers waited.

Status: fixed. Area: Delivery.

**Found by** a model tester, as a regression of [the fix for restarts](restarts-overcommit-full-cluster.md). After the return of 3 of
12 sites of 6 Mbit/s, 56 to 58 viewers played, against 60 without the outage and 65 to 66 before that fix.

**Cause.** The other edges went on serving the displaced viewers from their margins. Each such deficit counted as a whole stream.

**Fix.** A report says whether its edge serves all its players and holds nothing for a restart. Such deficits are summed before they
are rounded. 62 viewers now play.

**Wrong guess.** Ignoring every deficit within the margin left 57, and failed `RepeatedRestartTest`.

**Cost.** Each edge with a surplus still keeps one stream free. The deficits of older edges are all rounded.

**Test.** `HeadroomExchangeTest.SumsTheSmallDeficitsOfEdgesThatServeAllTheirPlayers`.
