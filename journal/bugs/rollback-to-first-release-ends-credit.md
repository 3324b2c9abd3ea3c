# A rollback to bb1ba53 during a match ends the credit of running subscriptions

Status: obsolete. Area: Accounting.

**Found by** a model tester. With each site rolled back for 30 s, 78.5% of the bytes were credited, and 96.5% with 0.2.0.

**Cause.** 0.2.0 changed the form of the receipt, so bb1ba53 ignores the reports of [rollback-ends-credit](rollback-ends-credit.md).

**Fix.** None was attempted. Each grant would need a third receipt, and the player cannot tell the two releases apart.

Since 0.4.0 no server runs beside an earlier release, so the test was deleted.
