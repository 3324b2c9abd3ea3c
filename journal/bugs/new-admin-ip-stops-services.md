# `deploy` stopped all services of a machine whose `admin_ip` had changed

Status: fixed. Area: Operation.

**Found by** a model tester. With new admin addresses for all sites, `deploy` stopped every edge and scheduler at once, without a drain, and
then started them again.

**Cause.** `deploy` identifies machines by that address, so it took the old one for a machine that had left.

**Fix.** If a former address answers, `deploy` writes an id of its run to the present machines, and leaves alone an address at which it finds
that id. This needs the new address to answer, and costs one more SSH connection to each machine in such a run.

**Test.** `test_machine_with_a_new_admin_ip_keeps_its_services`.
