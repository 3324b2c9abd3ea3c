# A home gateway confirmed a renewal that expires sooner than the first token, but ignored it.

Status: fixed. Area: Access.

**Found by** a tester, on 0.4.0. Removing the old login key then ended the device.

**Cause.** A device had one token, the one with the later expiry.

**Fix.** A device keeps up to four tokens, and has access while one is valid.

**Test.** `test_renewal_that_expires_sooner_outlasts_the_previous_login_key`.
