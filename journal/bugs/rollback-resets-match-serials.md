# A rollback reset the match serials, so an expired token watched a later match

Status: fixed. Area: Access.

A model tester found it. After a rollback and a second upgrade, a suspended player with an expired token played two
matches later. A site that had been off returned with a higher serial, and ended the match for 6 of 6 viewers whose tokens
had expired. After a rollback to bb1ba53, a running match's bytes were credited to the previous match.

Earlier releases drop the serials when they rewrite `controls.json`, and bb1ba53 also drops the start times. Servers now
copy the state of the matches to `controls-matches.json`, and merge it into a file without serials. If a match has started
meanwhile, the serial advances by one match. An exact count would differ between servers that saw different controls, and
the highest would end the running match. The audit log gives the start of a match under bb1ba53.

A key in `versions` would survive 0.2.0 without a new file, but not bb1ba53. The cost is one more synced write per control.

`SerialContinuesAfterAReleaseWithoutSerials` and `MatchOfAReleaseWithoutVersionsGetsItsStartFromTheAuditLog` show it.
