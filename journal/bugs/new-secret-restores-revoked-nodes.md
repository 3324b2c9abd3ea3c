# A cluster secret that is replaced without a rotation discards the revocations of nodes and accounts.

Status: open. Area: Access.

**Found by** a tester, with the [same fault for operators](new-secret-restores-revoked-operator.md). `status` no longer listed the revoked node. Release 0.4.0 kept that revocation, but not those of accounts.

**Cause.** Servers discard the controls of another secret, and enrolment codes and viewer tokens do not depend on that secret.

**Why it stays.** No fix was attempted. A server cannot tell this case from a [reused machine](reused-machine-keeps-foreign-controls.md), whose node ids belong to another fleet. The error message
and the manual now ask the operator to repeat the revocations.

**Left to try.** Record the enrolment public key in `controls-owner`, and keep the revoked nodes while it is the same.

**Test.** None.
