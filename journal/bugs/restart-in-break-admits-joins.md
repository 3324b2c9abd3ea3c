# A restart of the origin and the edges during a break admitted joins into admitted players' bandwidth

Status: fixed. Area: Delivery.

A model tester found it (delivery 5, `restart_in_break_oversubscribes.py`). In our run 6 waiting players were admitted
at the first chunk, 52 of 55 earlier ones skipped, and 5 stayed starved.

Before its first chunk an edge had neither a capacity nor stripe rates, so it reserved no feeds and no direct stripes.
Its warm-up had run out during the break, on the assumption that nobody can have been admitted before the first chunk.

The ledger now takes its rates from the catalog until chunks arrive. That also covers one stream in a break beside a
live one, whose players had counted for nothing. The warm-up starts at the first chunk if this edge or a neighbor has
players. Starting it there always would delay every kickoff by 3 s.

The test is `BreakTest`. The script passes with 0 skips; 1 of 13 waiting players was admitted.
