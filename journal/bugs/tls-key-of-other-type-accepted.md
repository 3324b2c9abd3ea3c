# A server started with a TLS key of another type than its certificate.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A packager accepted the pair, with which no handshake can succeed.

**Cause.** OpenSSL stores a certificate and a key for each key type, and on loading compares only those of the same type.

**Fix.** `load_tls_context`, which loads every server's certificate, calls `SSL_CTX_check_private_key`. The error names
both files.

**Test.** `test_key_of_another_type_than_the_certificate_is_refused`.
