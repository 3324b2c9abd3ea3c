# `make test` as root overwrote the files in `/etc/fogrelay`

Status: fixed. Area: Operation.

A code review found it, after example files had appeared in `/etc/fogrelay` on a machine with no package installed.

`test_installation.py` ran `cmake --install --prefix`, which does not move absolute destinations. On a machine with a
deployed server, the test would have replaced its configuration and its systemd units. It now sets `DESTDIR`.
