# In a cut, a player with 20 working stripes could step down.

Status: fixed. Area: Players.

**Found by** `rendition_lowered` in the [large run](../million-viewers.md#the-repeat) and in [small ones](../match-day-results.md#violations).

**Cause.** The traced player had 11 direct stripes, 8 live fog stripes, and one of a poor source that it wanted to replace. It asked for a twelfth, got an offer with a refusal, and took that.
The test for missing stripes added direct stripes to the live sources, and counted poor sources only without direct stripes.

**Fix.** It uses the planner's own sum of both. An edge also sends no single offer for such an optional request.

**Test.** None. Later runs of large cuts still have single `rendition_lowered`, which are not traced.
