# After a lone origin had moved, `drain` refused every site

Status: fixed. Area: Operation.

A model tester found it. No edge was ready before its restart, so the runbook's `drain && restart` restarted none.

The guard required a ready replacement even for a server that was not ready itself. It now exempts a server that reports
that. An unreachable server still needs a replacement.

`test_site_without_an_origin_can_be_drained` shows it.
