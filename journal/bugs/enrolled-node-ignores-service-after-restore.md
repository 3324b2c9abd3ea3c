# An enrolled node ignored the enrolment service after the servers were restored from a backup

Status: fixed. Area: Operation.

A model tester found it (fleet 5, `enrolled_node_ignores_service_after_restore.py`).

The node compared the service's answer with its previous enrolment, which was equal, and not with the renewed identity
that it ran on. A node that no scheduler answers now takes the service's identity if its token differs, and replaces the
stored update. It does not do so for an equal token, which would restart its backoff whenever the schedulers are merely
stopped.

`test_box_enrols_again_after_a_restore_of_earlier_keys` shows it. The script passes.
