# With only the backup of `keys/`, the site list's version restarted at 0

Status: fixed. Area: Operation.

A model tester found it (operator 10, `restored_keys_reset_site_list_version.py`): `set-sites` was then refused.

The version was stored only in `cluster.toml`. A copy in `keys/` would be as old as the backup, which is repeated after
rotations and not after changes of sites. If `configure` finds keys without a `cluster.toml`, it therefore takes the
Unix time as the version, which is above any count of changes, and above any earlier restore.

`test_restored_keys_give_a_higher_site_list_version` shows it. The script passes.
