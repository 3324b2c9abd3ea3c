# `revoke-operator` confirmed a name that no operator has

Status: fixed. Area: Operation.

A model tester saw it once, as a lead without a script. A typing error thus left the real operator in force, with exit
status 0.

A server now refuses a name that is neither in its operators file nor revoked already. The cost is that a name cannot be
revoked before it is added.

`AdminServerTest.RefusesToRevokeAnUnknownOperator` shows it.
