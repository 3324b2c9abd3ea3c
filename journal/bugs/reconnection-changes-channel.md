# A sender that connected during an outage changed the channel for good

Status: fixed. Area: Ingest and players.

A model tester found it (clients 2, `reconnect_selects_other_program.py`): 1,269 packets of program 2, and program 1
never returned.

Each connection had its own `ProgramFilter`, which chose anew. So did a restarted origin, and each of three origins.

| Option | Verdict |
|---|---|
| A rule without state: the first listed program with video in its PMT | Every origin would agree. But a receiver that extracts one service keeps all tables, and would give nothing. An unused program and an outage look alike. |
| Read the choice from the preambles in the log | The log has only 60 s, and an outage can be longer. |
| Keep the choice in the track, in a file, and in the origins' status | Chosen. |

`InputPipeline` passes its choice to every sender whose PAT lists it. `ProgramKeeper` stores it as `input_program_<track
id>` in the state directory, and exchanges it through a new optional field of `OriginStatus`. A standby follows the
leader, and an origin without a choice follows any other. A stream with one program makes no choice, or a test signal
with FFmpeg's program 1 would bind the later multiplex to an absent program.

A configured `input_program` removes the stored choice. At first it was stored as the choice, so that removing the key did
not restore the default.

The cost: a restart no longer selects again. If the chosen program stays listed but is gone for good, the operator sets
`input_program`, as the log says. A lone origin that starts with an empty disk during an outage still cannot know.

`SenderSelectionTest.ASenderThatConnectsDuringAnOutageKeepsTheProgram`, `InputProgramTest` and
`test_origin_that_restarts_during_an_outage_keeps_its_program` show it. The script passes.
