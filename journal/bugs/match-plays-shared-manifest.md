# A match without an entry in `cmaf.json` played another match from the CDN.

Status: fixed. Area: CMAF.

**Found by** reading the code, once viewers outside the rollout had a match menu.

**Cause.** The top-level `manifestUrl` applied to every stream.

**Fix.** It belongs to the first CMAF stream that has no entry. A server that selects the file by the request's query still works, because the page
compares its answer with that for the default stream.

**Limit.** Only the catalog names the first stream. If no edge answers within 0.7 s, a link to such a match plays the top-level manifest until one
does. Refusing it would take the CDN from every site whose only stream has a name of its own.

**Test.** `test_match_without_a_manifest_does_not_play_another_one`.
