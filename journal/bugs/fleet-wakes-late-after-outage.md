# The fleet needed 45 s to wake if all schedulers had been stopped and one stayed down

Status: fixed. Area: Operation.

A model tester found it (fleet 21, `wake_exceeds_35_s.py`). After four unanswered attempts, a node tried one scheduler
every 20 s, so a dead one cost a whole interval.

It now tries one every 11 s, and its first scheduler at least every fourth time. Three attempts fit in 35 s, so two
schedulers may stay down. A burst of four attempts in each interval would tolerate more, but would exceed the existing
test's 30 MB a month without any scheduler.

Cost: 1.8 times the packets while no scheduler answers. Each further dead scheduler in a node's order adds 11 s. Nodes
of earlier releases keep the old interval.

`ManagedNodeTest.WakesWithin35SecondsIfTwoSchedulersStayDownAfterAnOutageOfAll` shows it. The script passes; the last
node woke after 30.0 s.
