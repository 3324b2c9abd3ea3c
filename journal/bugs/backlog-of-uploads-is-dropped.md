# Uploads that arrived as a backlog got status 200, and were neither sent nor stored.

Status: fixed. Area: CMAF.

**Found by** a tester. After an outage of 12 s, `fetch` lacked four or five segments of each representation. The first segments of each run
were missing too.

**Cause.** The followers jumped to the live edge, also over objects that the upload store held.

**Fix.** A follower of uploads never jumps, and starts with the last 60 s. The pacer marks what is too late to send.

A backlog that was longer than the manifest's window still lost uploads, because the reader saw only the newest version. The store now serves the
unread versions in turn. With a slow etcd, `test_cmaf_faults.py` also lost the uploads from before the first election. The first term now sends the last 6 s.

Earlier uploads were still lost, because late input had to follow a published chunk. The first term now stores them as late input with the anchor 0, which `fetch` puts before
the track's first chunk. Until a chunk is published, an origin keeps 90 s of input. Refusing uploads until the election was rejected: most packagers do not repeat one, and a standby would
have to know the state of the cluster. `fetch` of 0.4.0 omits that input.

**Tests.** `UploadStoreTest.ReaderGetsEachPlaylistOfABacklog`, `CmafFirstTermTest` and `SourceEvidenceTest.BacklogOfUploadsIsPassedOn`.
