# The input of a failover was never stored if the encoder stopped before the next term.

Status: fixed. Area: Origin.

**Found by** a tester. `fetch` exited with 0, and lacked the last 6.2 s, which all origins had received.

**Cause.** A term stored late input only after it had published a chunk, as evidence that it can commit. Without input there is none.

**Fix.** Without input, the term's committed span is that evidence, and supplies the key id.

**Tests.** `InputFailoverTest.InputThatEndsDuringAFailoverIsStored`.
