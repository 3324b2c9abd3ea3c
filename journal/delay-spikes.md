# A delay spike is not a queue

## Problem

Fog nodes and edges take a rise in delay as a queue on their own uplink, and lower their rate. `transients.toml` adds
delay to many paths for a few seconds. Every affected node lowered its rate and revoked players, on a system with no
slot to move them to. At `--scale 0.3` that was 1,887 revocations, and 55.7% of the players had no skip.

## Options

- **Wait before reacting.** The household's video call would then suffer for as long as the longest spike that we
  tolerate. Not built.
- **Compare paths.** A spike near the node delays all its paths alike, as its own queue does. Not built.
- **Test the hypothesis.** If the delay is a queue that our data passes, sending nothing changes it. The sender pauses
  for half the delay and then sends one probe. With a real queue the link stays busy meanwhile, so the pause costs no
  throughput. Without one, the pause becomes a backlog, which the budget covers.

With the test, the same run has no skip. In 128 random schedules with short faults, 66 players skip with it and 274
without.

## A blind spot

The pause changes a queue only by the share of the link that *others* leave free. With a household flow of 5 Mbps on
8 Mbps, 80 ms drain 30 ms, which is about the test's tolerance. The node then took the queue for a longer path, again and
again, and the household's delay reached 440 ms. The end-to-end test failed in 2 of 26 runs. A longer path is a step, and a
queue grows again as soon as the sender resumes, so growth within 0.8 s of a negative test now confirms the queue. In
14 runs the delay then peaked at 115 ms, and was gone within 2 s.

The opposite error occurred at edges (seed 39 with `--fault delay_spike`). The spike inflated each home's jitter
estimate, which is subtracted from its samples, so successive probes differed by 50 ms and confirmed a queue. The edge
then revoked direct stripes. One sample can now move that estimate only a little.

A TCP upload in slow start grows a deep queue by 1 s each second, so each round trip doubles the time until the node reacts.
In 1 of 54 end-to-end runs that took 4.5 s, and the node then averaged 1.26 Mbps where 0.8 is allowed. A delay above 150 ms that
grows by another 150 ms between two samples now confirms the queue without a test: at most 0.47 Mbps in 60 runs. Extending the
0.8 s by the growth instead gave at most 0.58 Mbps in 144. The failure was too rare for these runs to prove either remedy.

## An edge has many paths

An edge first ran the same test on the samples of all its paths together. In schedules with spikes of 8 s it still
confirmed queues, in two ways. Paths differed by more than the tolerance. And the reply of another delayed edge came after
that of a later probe, so its probe counted as lost. The edge now probes all paths before and after the pause, compares each
with itself, and takes the majority (`QueueDetector`). It tests again if a long queue does not drain.

A fog node at first had no such second test, so a spike within 3 s of a confirmed queue lowered its limit until the spike
ended. Both roles now share [one estimator](delivered-capacity.md), which tests again.

## Cost

A real queue is acted on one pause and one round trip later, but the pause itself already relieves it. The unit tests'
link models had to learn to obey the pause: a model that kept sending made every queue look like a longer path.
