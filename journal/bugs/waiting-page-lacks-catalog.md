# Outside the rollout, a page had no menus, and a CMAF link without `cmaf=1` had no video.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0.

**Cause.** An edge sent the catalog only with a lease, and a page learned the format only from a chunk.

**Fix.** The home edge also sends the catalog to waiting players, and the module checks its format. If no edge answers and no MPEG-TS playlist plays,
the page takes a manifest in `cmaf.json` as the format's evidence.

**Cost.** A viewer that is never admitted now gets the catalog, once for each version.

**Test.** `PlayerOutsideTheRolloutKnowsTheCatalog` and `test_link_without_the_format_plays_cmaf_from_the_cdn`.
