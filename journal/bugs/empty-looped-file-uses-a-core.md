# A looped file that had become empty made the origin use a whole core

Status: fixed. Area: Ingest and players.

A model tester noted it as a lead.

Only the file's own clock made the loop wait. A pass without any duration now waits 100 ms. Ending the origin would have
been wrong for a file that is being overwritten.

`test_looped_file_that_becomes_empty_is_not_read_in_a_busy_loop` shows it.
