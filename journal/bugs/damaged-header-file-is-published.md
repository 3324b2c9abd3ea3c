# A damaged `.header` file was signed and served.

Status: fixed. Area: CMAF.

**Found by** a tester, who overwrote 512 bytes of the file.

**Cause.** The file had no checksum.

**Fix.** Each file starts with a CRC-32. A damaged or unreadable one is logged and omitted. A file of 0.4.0 is recognized by its name, which is the hash of its
first line, and is written again with a checksum.

**Tests.** `UploadStoreTest.AnyFlippedBitDiscardsOnlyItsHeader`, `FilesOfRelease040OpenAndGetAChecksum`.
