# Any sender to a UDP input becomes the backup, and a local proxy needs no SRT passphrase

Status: fixed. Area: Ingest and players.

A code review listed both (K17). No fix is possible that keeps the documented usage: the datagrams of the test below are exactly those
of a backup that starts after its primary has failed, which must take over.

UDP and RTP have nothing by which a backup differs from a stranger. Accepting only the first address would end backups
and reconnections from another address, and a source address can be forged. A list of addresses would be an option that
is off by default. The manual says to use SRT on a network that is not private.

`fogrelay up` lets a local encoder omit the passphrase, as the tutorial's command does, and a local proxy has the same
address as that encoder. Removing the exemption would break the released tutorial. An origin's own configuration has it
off.

A second review confirmed this, and rejected three safer defaults. Requiring the primary's programs or RTP source would refuse the documented
backups with other tables. Requiring a backup to overlap its primary would refuse a cold standby, and a stranger can overlap too. Allowing only private
addresses would not change a private network, the only one for which the manual permits UDP.

`test_stray_udp_sender_does_not_replace_a_paused_encoder` shows the first, and is expected to fail.

**Later fix.** The list of addresses is required beyond loopback, and defaults to 127.0.0.1 on it. That breaks earlier configurations, with an error that names the remedy. `fogrelay up` still trusts local SRT callers. The test now passes, under an ordinary name.
