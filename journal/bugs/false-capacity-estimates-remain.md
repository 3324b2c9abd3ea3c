# A delay spike can still lower a capacity estimate or a viewer

Status: open. Area: Delivery.

**Found by** the simulator, and the last case by a model tester.

- A step of up to 50 ms within 0.6 s of a real queue still counts as that queue.
- In schedule 9602102, a spike of 800 ms at a site whose fog nodes had a CPU quota lowered the estimate to 1%. In 9607478,
  a fog node's estimate fell to 3% while its edge had a quota. Neither was traced again after the related fixes.
- A step of 55 ms at an edge made two players take their lines for slow, and other viewers were admitted meanwhile.

**Cause.** An edge keeps a queue of 50 ms standing, so it never retests a constant delay of up to 100 ms. A tie in a queue
test counts as a queue.

**Fix.** None was tried. A periodic retest would end the first case.

**Test.** `DedicatedLinkTest.OpenBugASmallDelayStepRightAfterAQueueKeepsTheCapacity`, expected to fail, shows the first
case. The others have no test.
