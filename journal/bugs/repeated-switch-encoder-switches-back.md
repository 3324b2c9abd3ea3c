# A repeated `switch-encoder` switched back to the first encoder

Status: fixed. Area: Operation.

A model tester found it (operator 15, `repeated_switch_encoder_switches_back.py`). Without an address, the command
selected whichever encoder was not the primary.

It now keeps the preferred encoder while that sends, and prints its address. An error for the repetition would have
broken scripts that repeat a command until it exits with 0.

Cost: switching back needs the address, or `reset-encoder` first.

`MatchControlsTest.RepeatedSwitchKeepsThePreferredEncoderWhileThatSends` shows it. The script passes.
