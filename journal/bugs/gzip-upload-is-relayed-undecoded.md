# Viewers got the gzip bytes of a compressed upload.

Status: fixed. Area: CMAF.

**Found by** a tester, from the DASH-IF ingest protocol, which recommends gzip.

**Cause.** The receiver ignored `Content-Encoding`.

**Fix.** It decodes gzip and deflate as they arrive, within the size limit. Every other header that makes the body differ from the object is refused:
another coding, a transfer coding, and `Content-Range`.

**Tests.** `test_compressed_upload_is_decoded_or_refused`, and `gzip_decoder_fuzzer`.
