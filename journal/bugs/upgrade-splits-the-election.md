# A rolling upgrade after a key rotation could give two active origins.

Status: fixed. Area: Origin.

**Found by** a code review: K4. The changelog told operators to stop all three origins, and the manual did not.

**Cause.** Release bb1ba53 names the etcd key after the signing key in its cluster file, and later releases after the
first signing key. Two origins could win the same epoch under different keys.

**Fix.** A campaign reads and replaces the keys of the first and the newest 32 generations in one transaction, so it
excludes an origin of either release. Refusing to start would need a way to see that an old origin runs, which may be
cut off just then.

**Test.** `EtcdElectionTest.SharesEpochsWithACandidateThatKnowsOnlyAnAliasKey`, against a real etcd, and `test_campaign_also_wins_the_election_of_a_rotated_key`.
