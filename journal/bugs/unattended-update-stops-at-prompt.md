# The manual's update script stopped at dpkg's question about a changed configuration file

Status: fixed. Area: Operation.

A model tester found it (`fog_update_stops_at_conffile_prompt.py`), with the real package of c33aedb. Every later
`apt-get` on the device failed, and the script exited with 0.

The script in docs/upgrades.md now passes `--force-confold`, and exits with the status of a failed installation. The fix
is in the manual alone, so the project has no test of it.
