# A large `controls.json` of 0.2.0 blocked a later rollback to bb1ba53

Status: fixed. Area: Operation.

A model tester saw it once. 0.2.0 writes files above the 1 MiB that bb1ba53 reads, and the upgraded server split the file
only at the next control. It now does so at its start.

`StartRewritesAFileThatIsTooLargeForARollback` shows it.
