# One start with a clock in the future doubled the owner's quota, and then stopped its renewal

Status: fixed. Area: Accounting.

Two model testers found it (fleet 6, `future_clock_breaks_quota.py`, and platform 6,
`quota_never_resets_after_future_clock.py`).

The node accepted any later month at once and never an earlier one, which guards only against a router that boots in the
past.

| Option | Verdict |
|---|---|
| Take the date from the schedulers | Not available before the first contact, and one wrong server clock would reach many homes |
| Accept any month, with a count for each | Bytes that are sent under a wrong date escape the true month |
| Remember three months, and add every byte to all of them (chosen) | A return to a month resumes a count that includes the time in between |

A month that is new and earlier than the present one inherits the count. A remembered later month is forgotten if it
really begins before the time that was seen in it. A month that is over two ahead is accepted after 10 minutes, so that
a node whose quota is used up sends nothing before NTP has run. A date that is wrong by one or two months still renews
the quota until it is corrected, since it cannot be told from a router that was off.

`owner.toml` keeps its keys and gains `start_time` and `other_months`, which released nodes ignore.

`OwnerControlsTest.AWrongDateAtOneStartNeitherRenewsTheQuotaNorStopsItsRenewal` and the three tests after it show it.
Both scripts pass.
`test_roles_keep_the_log_the_controls_and_the_usage` asserted that its fixture's month 9999-12 stays, which is this bug. It now
asserts the clock's month, and still the stored usage.
