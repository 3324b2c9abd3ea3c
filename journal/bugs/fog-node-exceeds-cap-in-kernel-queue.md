# The pacer counted datagrams as sent while they waited in the kernel's queue

Status: fixed. Area: Delivery.

The check on [separate machines](../separate-machines.md) found fog nodes at 1.015 times their cap in one second (K11), only on
hosts with several cores. The probable cause is that a send call returns while another core holds the interface's queue.

The event loop now reads `SIOCOUTQ` after it sends, and the pacer keeps those bytes in its window until they have left. This
costs one system call per batch. A loop with sending threads is unchanged. The run on separate machines was not repeated.

`CountsDatagramsInTheInterfacesQueueAsUnsent` shows it.
