# The packager served paths without a signature by default

Status: fixed. Area: Access.

A code review found it (K14). A CDN that forwarded every path gave the stream to anyone, and the manual had only a warning.

Such a path now gets 403 unless `allow_unsigned_paths` is set. The packaged nginx file had removed the signature, and now forwards it;
its cache key is unchanged. `fogrelay up` sets the key in the file for its trial on loopback, and `fogrelay configure` does not. The
cost is an upgrade step.

`test_cache_serves_only_the_signed_stream_of_a_waiting_viewer` shows it. Scripts that write their own packager.toml and fetch unsigned
paths need the key.
