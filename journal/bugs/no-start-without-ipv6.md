# On a kernel without IPv6, a site with a host name ended each fog node and player at its start

Status: fixed. Area: Operation.

A model tester found it (platform 4, `host_without_ipv6_cannot_start.py`). The default address was `[::]`, whose socket
such a kernel refuses.

The default of homes and servers is now `0.0.0.0` if the kernel lacks the family. A fallback inside the UDP socket would
also have overridden an explicit `bind`, and would have missed the TCP listener. An explicit `[::]`, which `configure`
writes for the admin address of a machine with a host name, still fails with the cause. The fix costs one probe socket
at the start.

`Ipv4KernelTest.HomeBindsIpv4AlthoughASiteHasAHostName` shows it, with a seccomp filter. The script passes.
