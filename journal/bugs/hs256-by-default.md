# By default, every site held a key that issues viewer tokens.

Status: fixed. Area: Access.

**Found by** a code review. The threat model stated it. The same default took any text as a secret, such as a public key without its PEM header, with which anyone could have issued tokens.

**Cause.** `algorithm` defaulted to HS256, and the sample files named the shared secret.

**Fix.** The sample files name a public key, as those of `configure` do. Without `algorithm`, the key decides: a public key in PEM has its own algorithm, and 64 hexadecimal digits, as `keygen`
writes them, are a secret that the file has named on purpose. Anything else needs `algorithm = "HS256"`.

**`fogrelay up` keeps HS256.** ES256 for new state directories was built and tested, and not adopted. All processes of `up` run as one user from one directory, so a thief of one of its sites also has
the private key and the signing seed. The change would have protected nothing, and would have denied every token that a test's login service signs with `keys/viewer_token_secret`.

**Tests.** `test_only_a_secret_from_keygen_is_an_hs256_key_by_default` and `test_sample_file_gives_a_site_only_the_public_login_key`.
