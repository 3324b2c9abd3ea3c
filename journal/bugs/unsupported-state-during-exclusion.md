# The page said that the browser cannot play the match while it was leaving an undecodable rendition.

Status: fixed. Area: Page and packager.

**Found by** a model tester who checked [undecodable-rendition-is-a-ceiling](undecodable-rendition-is-a-ceiling.md), whose fix
caused it. The state was `unsupported` until the next keyframe.

**Cause.** Each update looked for the rendition in the list of decodable ones, from which the first update had removed it.

**Fix.** It looks in the list of all renditions.

**Cost.** None.

**Test.** `test_page_is_not_unsupported_while_it_leaves_an_undecodable_rendition`.
