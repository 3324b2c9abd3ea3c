# A viewer with an expired token is denied if it is offline between the last two steps of a rotation.

Status: a stated limit. Area: Access.

**Found by** a model tester, under random faults. With the default overlap, a suspension of 35 s shows it.

**Cause.** The viewer's lease is sealed with the retired secret.

**No fix is possible** while a rotation excludes a thief of that secret, who can forge the same lease. Requiring the expired
token too would admit a thief who has ever had an account. A longer `--overlap-s` covers longer outages, and a new token
admits the viewer again.

**Test.** `ViewerAccessTest.ViewerThatMissesARotationNeedsAValidToken`.
