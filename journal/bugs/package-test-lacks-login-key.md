# The test of the packaged configuration did not install the login service's public key.

Status: fixed. Area: Tests.

**Found by** a full `make test`: the fog node never became ready.

**Cause.** The test was wrong. The sample files of the edge and the scheduler now name `keys/viewer_token_public_key`, which the operator supplies
(docs/configuration.md). The test omitted that step, so both servers exited with an error that named the file.

**Fix.** The test generates an ES256 key pair, installs the public key, and signs the viewer's token with `--private-key-file`. Its assertions are unchanged.

**Test.** `test_packaged_units_and_configuration_form_a_cluster`.
