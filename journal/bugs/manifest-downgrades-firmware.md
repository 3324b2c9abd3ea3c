# A finished update downgraded newer firmware.

Status: fixed. Area: Operation.

**Found by** a model tester (`manifest_downgrades_new_firmware.py`).

**Cause.** New firmware discarded the downloads, and then obeyed the same manifest again.

**Fix.** After a change of the installed program, the node waits for a higher serial.

**What remains.** A box that has never seen the manifest still obeys it, and someone on the path can still withhold a halt or replay an older manifest. An
expiry would need the offline key every few days, and a clock, which a router may lack. A version in the manifest would stop the first case only. Neither was built.

**Test.** `NewFirmwareWaitsForALaterManifest`.
