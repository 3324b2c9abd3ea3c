# The library started threads, which crashed an application that unloaded it

Status: fixed. Area: Ingest and players.

A model tester found it (clients 20, `library_starts_threads.py`), and a code review the crash (platform 2,
`library_thread_crashes_after_dlclose.py`).

Each lookup of a site's name ran `getaddrinfo` on a detached thread.

| Option | Verdict |
|---|---|
| Join the threads in `fogrelay_destroy_player` | It would block for DNS's timeout, and the library would still start threads. |
| Link with `-z nodelete` | It ends only the crash. |
| `getaddrinfo` on the player's thread | A slow server would stall playback every 30 s. |
| c-ares, polled from the player's loop | Chosen, for the library only. |

The costs: the library depends on `libc-ares2`, wakes every 20 ms, and reads `/etc/hosts` and `/etc/resolv.conf` but no
other source of the name service switch, such as mDNS. The programs keep `getaddrinfo`.

`test_library_plays_from_named_sites_and_starts_no_thread` plays through a mock DNS server, and aborts at
`pthread_create`. Both scripts pass.
