# With tables at a permitted interval, the origin relayed the wrong program

Status: fixed. Area: Ingest and players.

A model tester found it (clients 3, `slow_pmt_selects_other_program.py`): 0 packets of program 1, and 2,682 of program
2.

A program counted as absent 0.7 s after the first packet. But its PMT can be read only after the PAT, and each may take
0.5 s.

The wait for a PMT now starts at the PAT. Reading the retained packets again would have avoided the longer wait, but not
the next case: since the choice is now permanent, one lost PMT must not decide it. While a stream arrives that no known
PMT lists, the wait is 1.2 s. A multiplex whose first program has no PMT starts up to 1 s later, once.

`SenderSelectionTest.SelectsTheFirstProgramAtEachPhaseOfSlowTablesEvenIfOnePmtIsLost` tries 24 cases. The script passes.
