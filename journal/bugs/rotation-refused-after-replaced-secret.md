# After a replaced `cluster_secret`, no rotation works, and the attempt blocks every later `deploy`.

Status: fixed. Area: Operation.

**Found by** a model tester. It needs no fault, and showed in 3 of 3 runs.

**Cause.** `describe_keys` took the key in the comment `# Replaces:` for the newest generation, and a rotation drops that comment.

**Fix.** It skips comments. By the code, a machine that misses both the replacement and a rotation still sets its controls aside.

**Test.** `test_comment_of_a_replaced_secret_is_no_generation`.
