# After a restore of the servers, a running player reported `ended` after each admission.

Status: fixed. Area: Delivery.

**Found by** a test on real processes, before any release.

**Cause.** The player compared its match with the highest serial that it had ever seen, and a restore lowers the serial.

**Fix.** Among the tracks of its stream, the records of the newest epoch decide.

**Test.** A run on real processes only. The suite has no such test yet.
