# With 10,000 revoked accounts, `status` reported healthy servers as unreachable at 300 sites

Status: fixed. Area: Operation.

A model tester found it (platform 3, `status_times_out_at_300_sites.py`). Each status had every revoked id, and 564 of
600 servers timed out at 100 Mbit/s.

A status now has at most 100 ids of each kind, with the counts and digests of all. `status --json` still prints every
id: it fetches `/full_status` from one server for each distinct set. Compression would have gained little, because
account ids are hashes.

Cost: a program that reads more than 100 ids from `/status` must use `/full_status`, and commands of earlier releases
show at most 100.

`AdminServerTest.StatusIsSmallWithTheLimitOfRevocationsAndHasTheirCount` shows it. The script passes: one poll has 2.9
MB instead of 124, and takes 0.4 s.
