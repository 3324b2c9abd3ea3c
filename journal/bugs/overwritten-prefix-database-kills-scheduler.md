# Overwriting an `.mmdb` prefix file during a reload killed the scheduler

Status: fixed. Area: Operation.

A model tester found it (platform 7, `scheduler_crashes_on_mmdb_overwrite.py`). libmaxminddb maps its file, and an
access beyond the end of a truncated one raises SIGBUS.

The library opens only paths, so the reader now copies the file into a memfd, and passes that one's path. A truncated
copy lacks the metadata at the end, and is refused like any invalid table.

Cost: memory of the file's size during a reload.

`PrefixFileTest.DatabaseThatIsOverwrittenDuringAReadGivesItsTableOrAnError` dies of SIGBUS without the fix. The script
passes.
