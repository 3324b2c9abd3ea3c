# An edge could not read its own index, and stalled while it copied that again.

Status: fixed. Area: Edge.

**Found by** two testers and a code review, with 160 tracks of over 700 spans. The edge answered no join for 23 s, and grew to 1 GB.

**Cause.** The reader's limit was 16 MiB, and a full index has 27 MB. Each save copied the whole index on the role's thread, and started a further thread. A failed save
was not repeated. During a copy, all tracks requested a page every 10 ms, and each record's signature was verified on the role's thread.

**Fix.** One thread appends the new records to `stream-index.log`, in the checksummed format of an origin's log, and writes the file again once it has doubled. A start
verifies one signature for each chain, where 160,000 would take about 10 s. `stream-index.json` of 0.4.0 is converted. Only four tracks request a page in each round.

**Cost.** A new edge needs over a minute for a full index of 160 tracks. It has each track's newest record at once.

**Tests.** `IndexFileTest.FileOfOver16MiBIsRead`, `FailedWriteIsRepeatedWithoutAFurtherRecord`, `FileOfRelease040IsConverted`.
