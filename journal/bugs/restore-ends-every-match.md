# After a restore of the servers, a running player reported `ended` after each admission.

Status: fixed. Area: Delivery.

**Found by** a test on real processes, before any release.

**Cause.** The player compared its match with the highest serial that it had ever seen, and a restore lowers the serial.

**Fix.** Among the tracks of its stream, the records of the newest epoch decide.

**Test.** `test_player_plays_on_after_the_servers_have_lost_their_serial`.
