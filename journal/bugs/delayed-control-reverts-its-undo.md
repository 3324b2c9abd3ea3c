# A control that had timed out arrived late, and reverted its own undo on every server

Status: fixed. Area: Operation.

A model tester found it (operator 2, `delayed_request_reverts_later_control.py`). The kernel retransmitted a
`freeze-joins` after `resume-joins`, and all three edges froze again.

A challenge never expired, and a request is raised above the stored version, so that an operator with a slow clock can
undo a control. The oldest request therefore got the newest version.

A challenge now holds its time of issue, and is valid once and for 3 s, which ends before the command reports a timeout.
That alone is not enough: the request for the challenge can be the delayed one, and an operator can interrupt a command
and send the undo within a second. So a command also sends how long it has run, and the server remembers when each
version changed. A version that changed after the command began and exceeds the request's time stays, and the request is
refused. A version from before the command is exceeded as before, whatever the clocks say. Drains follow the same rule.

Treating every change of the last 6 s as concurrent would have needed no age, but would refuse the slow clock's undo. I
first gave drains a version in the shared state; the existing test of merges in any order failed, because that version
is local. It is now in the store's memory. Each client also has its own challenge now. With the shared one, a loop of 29
commands per second could use it up before a distant operator's request arrived.

Cost: a request that takes over 3 s from its challenge is repeated. Commands of earlier releases send no age, and are
protected only from the time of their challenge.

`AdminServerTest.DelayedRequestDoesNotUndoALaterOne`, `ControlStateTest.RequestDoesNotReplaceALaterOneThatOvertookIt`
and `ControlAuthenticatorTest` show it. The script passes.
