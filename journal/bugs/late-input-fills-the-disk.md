# On a disk of 75 s, late input stops the stream a second time.

Status: open. Area: Origin.

**Found by** a tester, with a lone origin and an input that was delayed for 50 s. 43 s after its return the disk was full, and nothing was published for 20 s.
Three origins with 110 s of disk each did the same, 57 s after a partition of 60 s.

**Cause.** Late input adds up to 60 s to the log. It shares its segments with the live chunks that were written at the same time, and those must stay for 60 s.

**Not yet tried.** Late chunks need segments of their own, which a full disk may remove first. Alternating between two open segments costs a live commit one
further sync. Until then, the manual's disk size includes the late input, which is no fix.

**Test.** `LateInputDiskTest.OpenBugLateInputFitsIntoTheSpaceOfThePublishedChunks`.
