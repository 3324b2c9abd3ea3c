# `--site 010` selected site 8, and an empty value selected 0

Status: fixed. Area: Operation.

A model tester found it (operator 9, `leading_zero_selects_another_id.py`).

CLI11 converts integers with base 0, and an empty text to 0. Its source also shows that it wraps -1 into an unsigned
64-bit option, saturates on overflow, lets NaN pass a range, and takes the next argument for the value of `--name=`.

`parse_command_line` now adds one validator to every option of every subcommand, so that a new option cannot forget it.
It tells numbers by the option's type name; I listed the help of all commands, and each numeric option has one of the
four names. Only `set-overflow-url` accepts an empty value, as the manual says. `--set` has its own parser, which
refused the empty value and NaN.

Cost: hexadecimal numbers and empty texts are now errors.

`CommandLineTest` shows it. The script passes.
