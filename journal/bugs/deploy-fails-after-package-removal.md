# `deploy` failed at every run once a former machine's package was removed

Status: fixed. Area: Operation.

**Found by** a model tester, with a mock `systemctl` that fails for a missing unit. No machine was updated, and the former one kept its keys.

**Cause.** The generated configuration outlasts the package, so `deploy` tried to disable units that no longer existed.

**Fix.** That failure is ignored if the unit's `LoadState` is `not-found`. It was not run against a real systemd.

**Test.** `test_failure_to_disable_a_unit_is_ignored_only_if_its_package_is_removed`.
