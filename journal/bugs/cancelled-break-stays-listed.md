# HLS kept announcing a cancelled or moved SCTE-35 break.

Status: fixed. Area: Page and packager.

**Cause.** The parser discarded the cancel indicator, and a second splice out with the same event ID opened a second range.

**Fix.** RFC 8216 forbids removing a listed tag, so a second tag with the same `ID` gives the range a duration of zero.

**Wrong guess.** The first fix passed its unit tests and failed on `fogrelay play`, and we suspected the cue's arrival time. The
time was right. The closing tag had no `SCTE35-` attribute, so a client that reads only tags with a section never saw it. It now
has the superseding section as `SCTE35-CMD`.

**A changed test.** `ConsecutivePollsReportEveryOpenRange` announced four pending breaks with one event ID, which SCTE 35 defines as
three updates of one break. Its breaks now have four IDs, and its assertions are the same.

**Tests.** `CueCancellationTest`.
