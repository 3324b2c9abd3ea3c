# `set-sites` refused 1,400 sites with host names.

Status: fixed. Area: Operation.

**Found by** a check of each stated limit at its value.

**Cause.** The signed list could have 64 KiB, which about 500 sites with host names reach. The operator's commands also resolved all names at once, with the default of 1,024 descriptors.

**Fix.** The limit is 256 KiB, and the commands raise their limit. With 1,400 names, of which two sites ran, `set-sites` took 1.5 s and `status` 0.8 s. A cluster with 1,400 running sites was not tried.

**Cost.** A home gets one page of 1,100 bytes for each update, so a player needs minutes for the largest list. Homes of 0.4.0 keep their previous list if the new one exceeds 64 KiB.

**Tests.** `SiteListTest.TransfersTheDocumentedNumberOfSitesWithLongHostNames`.
