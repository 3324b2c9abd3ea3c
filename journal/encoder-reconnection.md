# An encoder that dies without closing

**Decision.** Every source accepts several senders at once, and one `InputPipeline` chooses among
them: the active sender stays until it closes or is silent for 300 ms, and its successor's first
packets are kept meanwhile.

## Problem

An encoder that loses power sends no FIN or SRT shutdown, and its replacement connects before any
timeout. Its first packets matter most: they hold the tables, a keyframe, and possibly the only copy
of the codec headers.

## Options

These were compared by reasoning; only the last was built.

| Option | Flaw |
|---|---|
| One connection at a time | The stream is down until the dead connection times out: 5 s by SRT's default. |
| The newest sender wins | A backup encoder, or one stray UDP datagram, interrupts a healthy stream. Two UDP senders alternate. |
| Switch after silence, and discard until then | It loses the successor's first 300 ms, and with them the headers. |
| Switch after silence, and keep the successor's packets | Chosen. It costs up to 300 ms of delay once, and a repeat of up to 0.5 s if the successor was a running backup. |

Each sender has its own packet aligner, so bytes that are not a transport stream never compete.

## What went wrong

- **UDP above the MTU.** The first version reused the roles' UDP receiver, which silently drops
  datagrams above 1,472 bytes. The test with 65,507-byte datagrams found it: the viewer was admitted
  and never played. Ingest now reads the socket itself.
- **Killing is not dying.** On one machine, the kernel closes a killed encoder's TCP socket, so the
  test stops the process instead.
- **RTMP.** libavformat closes its listening socket after one accept. Four workers therefore retry to
  listen every 50 ms, and one succeeds as soon as the previous listener has a client. libavformat
  also only logs a wrong stream key. The origin reads that log line and closes the connection, which
  guards against mistakes and is not authentication.
- **Four dead RTMP connections.** Each held a worker until its 30 s timeout, so a fifth reconnection
  was refused. A test with six reconnections found it. A connection that is silent for 2 s while
  another sends is now closed. More workers would only have moved the limit. A lone connection still
  closes after 30 s, because libavformat has one timeout for the handshake and for the stream.
