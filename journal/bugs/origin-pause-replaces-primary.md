# A pause of the origin replaced a healthy primary encoder

Status: fixed. Area: Ingest and players.

A model tester found it (clients 7, `origin_pause_switches_to_backup.py`): 112 of 758 frames were the backup's.

Silence was measured between the times of reading. After a pause, the sender whose packet was read first won.

| Option | Verdict |
|---|---|
| The kernel's arrival times | TCP and libsrt do not give them, and the backup's newest packet can still be read before the primary's oldest. |
| Start the 300 ms again after each pause | An origin under a CPU quota would never change its encoder. |
| A clock that stands still during a pause | Chosen. Network sources poll every 20 ms, and a longer step counts as 40 ms. |

The same race followed a stall of a path that both encoders share. A standby that resumes after 300 ms of silence now
waits 300 ms for the primary, once. The costs are 50 wake-ups a second instead of 10, and a takeover that is late by the
origin's own pauses.

`SenderSelectionTest.APauseOfTheReaderOrOfBothSendersKeepsThePrimary` shows it. The script passes.
