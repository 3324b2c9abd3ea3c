# `rotate --skip-unreachable` exited with 0 although no server had the keys

Status: fixed. Area: Operation.

**Found by** a model tester (`rotate_succeeds_without_any_server.py`), with the management network down. The next `deploy` then applied all three
steps at once.

**Cause.** Each check looked for a server that disagrees, and so passed without any answer.

**Fix.** A server must confirm each step, and an origin the new keys before the previous ones are retired. Otherwise the command fails, and a
later run continues from that step.

**Wrong guess.** The first fix required an origin and an edge at every step. That would refuse the rotation after the theft of a cluster's only
site, which is the emergency that it is for.

**Test.** `test_rotation_fails_if_no_origin_or_no_server_answers`.
