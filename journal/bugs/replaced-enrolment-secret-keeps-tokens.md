# Replacing a leaked enrolment secret, even with a rotation, ended no access.

Status: fixed. Area: Access.

**Found by** two testers who followed the manual's remedy.

**Cause.** Fog tokens derive from the cluster secret, and only `rotate --retire-fog-tokens` ends them.

**Fix.** `keys/fog_token_issuer` names the enrolment secret under which the oldest valid tokens were issued. If the secret differs, `rotate` retires the tokens without being asked,
unless it has `--keep-fog-tokens`. The remedy now includes the rotation. The key ring could not supply this fact, because its first generation names no enrolment key.

**Cost.** Nodes that still have an old code stop at that rotation. A directory of 0.4.0 gets the file at its next `configure` or `keygen`.

**Test.** `test_rotation_retires_the_fog_tokens_of_a_replaced_enrolment_secret`.
