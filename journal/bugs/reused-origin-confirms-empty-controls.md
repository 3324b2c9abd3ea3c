# An origin on another cluster's former machine confirmed empty controls.

Status: fixed. Area: Access.

**Found by** a tester. The old sites were off, and a new site admitted a revoked account.

**Cause.** `mark_new_origin` saw the other cluster's `controls.json`, and so did not mark the origin. `adopt_stored_controls` then renamed that file.

**Fix.** `adopt_stored_controls` marks every role as new if the directory has belonged to another cluster. Calling `mark_new_origin` there would not do, because the log directory exists by then.

**Test.** `OriginInTheDirectoryOfAnotherClusterIsNew`.
