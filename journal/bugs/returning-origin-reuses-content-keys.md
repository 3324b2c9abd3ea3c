# A lone origin that moves back to its old disk later reuses the content keys of its replacement

Status: open. Area: Access.

A model tester suspected it, and a unit test confirms it. The replacement takes its first key id from the clock. The old
origin continues from its log, and reaches that id in a later match. Only a modified player that has stored the key, and
gets the later ciphertext, can use it. A rotation of the keys, or an empty state directory, avoids it.

We tried to start each restarted origin at no less than the clock's id. Six tests failed that limit the step of the id
across a restart, among them `ResumesAfterRestartWithClockSetForward`. One start with a fast clock would also put the ids
above those that a later origin without a disk takes, which is the same reuse. The newest id could be replicated with the
controls instead.

`OpenBugOriginThatMovesBackUsesNoKeyOfItsReplacement` shows it.
