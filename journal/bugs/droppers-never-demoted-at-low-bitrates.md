# Fog nodes that dropped 3% were never demoted below 2.6 Mbit/s

Status: fixed. Area: Delivery.

A model tester found it (delivery 13, `three_percent_droppers_never_demoted.py`): 0 of 5 after 120 s at 1,000 kbit/s.

A vote needs two lost stripes in one report. At that rate a report has 21 stripes, so only 13% of the votes were lossy,
and demotion needs 55%.

A player now adds up its counts until a source has 80 expected stripes, which is about one report at 4 Mbit/s. The
scheduler's rule, and its resistance to liars and to one lost feed packet, are unchanged. We worked through pooling
short reports at the scheduler, which would also serve released players. Every weighting that reached the threshold with
3% loss let one liar come close to it too.

Demotion is slower where stripes are rarer: all 5 nodes after 116 s in the script, which passes, against 40 s at 4
Mbit/s. The scheduler's loss metrics lag by up to 20 s at low rates. The test is
`DemotionTest.DemotesNodesThatDropThreePercentOfALowBitrate`, at 300 and 1,000 kbit/s.
