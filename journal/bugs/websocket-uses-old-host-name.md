# A page on wss:// never reached a site whose host name had changed.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The script is lost.

**Cause.** The name for an address came from all names that the page had ever known.

**Fix.** It comes from the current site list.

**Test.** `ClusterDescriptionTest.NamesARenamedEdgeAsTheCurrentSiteListDoes`. It was not rerun with TLS.
