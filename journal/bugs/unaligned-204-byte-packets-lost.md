# Unaligned datagrams of 204-byte packets were discarded as RTP or RTCP

Status: fixed. Area: Ingest and players.

A model tester found it (clients 11, `unaligned_204_loses_packets.py`): 94 packets were missing.

A datagram was tested for an RTP header unless the previous one had ended inside the 188 bytes. Parity bytes can
resemble such a header, and so can the timestamp of a 192-byte packet, which had the same fault.

A datagram now continues the stream if the last one ended inside a packet's parity or timestamp, or if it has the sync
byte where the aligner expects it. It costs nothing. Before the aligner has found five packets, the test for RTP still
applies.

`UnalignedDatagramTest` shows it for both sizes. The script passes.
