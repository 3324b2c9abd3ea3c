# The prefix table read `#N/A` and `NULL` as names

Status: fixed. Area: Operation.

**Found by** a model tester. All rows with such a cell shared one ISP and one failure domain. `Telefónica` was two ISPs if one
row had a combining accent, and the error for a UTF-16 file did not name the encoding. A code review added that a row which starts with
`#N/A` was dropped as a comment.

**Cause.** Only an empty cell meant unknown, and names were compared by their bytes.

**Fix.** The placeholders of spreadsheets, databases and data frames mean unknown. Names are normalized to NFC, and a file with null bytes
is refused as UTF-16. The build needs `libunistring-dev` for that. The program already loaded that library through GnuTLS, while ICU
would have added its data library.

**Tests.** `CsvReaderTest.LeavesTheMissingValuesOfExportsUnknown`, and new cases in the two other tests of dialects and errors.
