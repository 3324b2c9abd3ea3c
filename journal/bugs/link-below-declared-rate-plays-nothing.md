# A link below the declared rate played nothing, although the actual stream fitted.

Status: fixed. Area: Delivery.

**Found by** the simulator: cause 6, seeds 9602541, 9603862, 9603991 and 9604967.

**Cause.** `LinkEstimator` compared the link with the catalog's rate. Below it the player takes no sources, so it never
learned that the encoder sent less.

**Fix.** `EdgeStatus::recent_wire_rate` carries the rate of the last 2 s while that is below the planning rate. The
player gives up, and resumes, by the lower of the two rates. Released players ignore the field, and with a released edge
the declared rate applies.

**Other options.** The player could derive the rate from the stripes of its probes. That needs no new field, but samples
about one chunk a second, and depends on whether a stripe takes one datagram or two.

**Cost.** If the stream's rate varies around that of the link, the viewer alternates between video and
`downlink_too_slow`, where it used to have no video.

**Test.** `StrandedViewerTest.LinkBelowTheDeclaredRatePlaysAStreamThatFits`. The four seeds pass.
