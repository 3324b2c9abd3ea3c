# `jwks_url` accepted plain HTTP for a host such as `127.0.0.1.example.com`.

Status: fixed. Area: Access.

**Found by** a unit test of the gateway's check of origins, which first used the same parser.

**Cause.** Boost.URL 1.81 ends such a host after its fourth number, and libcurl does not.

**Fix.** The URL itself must match the loopback forms.

**Test.** A case of `test_error_names_the_file_and_the_cause`.
