# `audit` printed a control twice if it had reached servers of bb1ba53 and of a later release

Status: fixed. Area: Operation.

A model tester found it with random controls during a rollback. bb1ba53 logs the request's `time_us` as an argument, so the entries
differed. `audit` now removes that key before it merges them.

`test_audit_merges_the_entries_of_different_releases` shows it.
