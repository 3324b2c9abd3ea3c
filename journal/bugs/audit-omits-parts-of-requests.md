# An operator could hide a control from the audit log, which also omitted zeros and named the wrong site.

Status: fixed. Area: Access.

**Found by** two testers. A control whose `request_id` was a number took effect, and was logged as `(malformed)`. `set-rollout 0` had no argument. After a
machine had changed its site, its old drain appeared as the new site's. A code review added that a control which reused an earlier
`request_id` was merged into that line.

**Cause.** `describe_request` threw on a member that the execution never reads, and omitted all default values. `fogrelay audit` used the machine's present id.

**Fix.** Any JSON object is described, with the action's own argument and the control's version, which separates repeated ids. A drain has the site of its entry.
A request that is refused because the server lacks the controls is logged too.

**Tests.** `DescribesAnyObjectAndTheActionsOwnArgument` and `test_audit_has_each_control_with_its_zero_and_its_own_site`.
