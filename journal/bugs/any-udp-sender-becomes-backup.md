# Any sender to a UDP input became the backup

Status: fixed. Area: Ingest and players.

UDP and RTP have nothing by which a backup differs from a stranger: the datagrams of a stray sender are exactly those of a
backup that starts after its primary has failed, which must take over.

Two reviews therefore found no fix that keeps the documented usage. Accepting only the first address would end backups and
reconnections from another address. Requiring the primary's programs or RTP source would refuse backups with other tables.
Requiring a backup to overlap its primary would refuse a cold standby, and a stranger can overlap too. Allowing only private
addresses would not change a private network, the only one for which the manual permits UDP.

Both reviews dismissed a list of addresses as an option that is off by default. The fix makes it mandatory instead: beyond
loopback, an origin does not start without `?sources=`, or a key for RTMP. That breaks existing configurations, with an error
that says what to set. `test_stray_udp_sender_does_not_replace_a_paused_encoder` now passes.

A source address can still be forged, so the manual says to use SRT on a network that is not private. `fogrelay up` lets a
local encoder omit the SRT passphrase, as the tutorial's command does, and a local proxy has the same address. An origin's own
configuration has that exemption off.
