# Chunks that were never published expired the published minute.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 6, `unpublished_chunks_expire_the_stored_minute.py`. During 90 s in which origins
were elected but could not commit, they deleted 207 to 290 of the last 409 played chunks.

**Cause.** Retention counted every stored chunk, and each failed epoch stores about a second.

**Fix.** Retention follows the chain from the published sequence. Nothing would then bound the log during such a fault,
so a chunk of an ended epoch is removed after 75 s unless a later epoch has inherited it. If one does so afterwards, the
origin copies it again.

**Cost.** During such a fault, the log holds up to 75 s of abandoned chunks besides the published ones.

**Test.** `LoneOriginChainTest.EpochsThatCommitNothingNeitherExpireChunksNorAccumulate`. The script passes.
