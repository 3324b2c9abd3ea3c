# A lone origin that moves back to its old disk later reuses the content keys of its replacement

Status: fixed. Area: Access.

A model tester suspected it, and a unit test confirms it. The replacement takes its first key id from the clock. The old
origin continues from its log, and reaches that id in a later match. Only a modified player that has stored the key, and
gets the later ciphertext, can use it. A rotation of the keys, or an empty state directory, avoids it.

An origin that has not followed a live predecessor now starts at no less than the clock's id. A failover still keeps the key.

We had rejected this once, because six tests limit the step of the id across a restart to two. No role depends on that limit, and
it contradicts any fix: an origin cannot tell a clock that was set forward from an absence. `expect_unbroken_chain` now also accepts
exactly the clock's id at the start of an epoch.

The ids now rely on the clock at every start, not only at the first. An origin without a disk can take a recent id again if all edges
have restarted too, and its predecessor's last start was only minutes ago or had a fast clock.

`OriginThatMovesBackUsesNoKeyOfItsReplacement` shows it.
