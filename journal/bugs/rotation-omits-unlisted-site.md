# `rotate` succeeded although a site that the operator file lacked kept the old keys

Status: fixed. Area: Operation.

**Found by** a model tester. A second operator rotated with a directory from before a site was added. The command exited with 0. That site
lost the origin, and still accepted the old control secret.

**Cause.** [The comparison with the servers' site list](old-operator-file-gives-partial-totals.md) was missing in this command.

**Fix.** `rotate` names such sites, and changes nothing. `--skip-unreachable` lets it continue, so that a site whose removal is not yet
announced cannot prevent an urgent rotation.

**Test.** `test_rotation_refuses_an_operator_file_that_lacks_a_site`.
