# If the lowest rendition is misaligned, a starved player gets no lower rendition at all.

Status: fixed. Area: Delivery.

**Found by** a model tester: with a misaligned lowest rendition, a cut of 35% made more viewers skip than with 0.4.0.

**Cause.** A starved player asks for the lowest rendition. The edge offered nothing if that one had no common keyframe, although the renditions
between did. The player meanwhile [keeps its fog nodes](starved-player-releases-nodes-before-step-down.md) for the step down.

**Fix.** `TrackSwitcher::apply_limits` takes the nearest aligned rendition instead. That also serves a ceiling or a slow line.

**Not changed.** A player whose only lower rendition is misaligned still keeps its nodes, because the catalog does not state the alignment.

**Test.** `RenditionPlannerTest.StarvedPlayerStepsDownToTheLowestAlignedRendition`.
