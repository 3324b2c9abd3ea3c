# A waiting page stayed denied after its new token was accepted

Status: fixed. Area: Access.

A model tester found it (web 4, `waiting_page_stays_denied_after_renewal.py`). The player reported `waiting` once for each URL, so
nothing replaced the denial, and the page played no overflow.

A denial now makes the player report the next wait again. Reporting `restored` would have cleared the message without the URL. There
is no cost.

`ViewerAccessTest.WaitIsReportedAgainAfterADenial` shows it. The script passes.
