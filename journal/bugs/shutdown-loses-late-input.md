# A clean shutdown lost input that the origin had received.

Status: fixed. Area: Origin.

**Found by** a tester. A lone origin got SIGTERM right after a stall of 4 s, and `fetch` lacked that input.

**Cause.** Late input is stored at 8 times the stream's rate, and the shutdown dropped that queue. It also dropped the shaper's backlog, the chunk in progress,
and the CMAF pacer's queue, which holds up to a segment of confirmed uploads.

**Fix.** After its event loop has stopped, the origin seals all of that as late input, and waits up to 5 s for the disk.

| Option | Verdict |
|---|---|
| Seal the chunk in progress as a live chunk | A restart inherits it too late to send, so every viewer would log a skip |
| One of three origins stores its live input too | Its successor would take that input for late, and no handover would be contiguous. It stores only what is late already |
| It pushes those chunks to the others | A burst of up to 30 MB loses datagrams, and the sender is gone before the repair. It writes them after the handover, as a leader in a partition would |

**What remains.** A crash of a lone origin loses the same queues, including the rest of a confirmed upload. No viewer has received that input.

**Tests.** `ShutdownTest`, and `test_origin_stores_the_rest_of_a_confirmed_upload`, whose `crash` case is expected to fail.
