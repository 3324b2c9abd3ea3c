# A returning site id makes `fleet export` report lost files, and can count credit twice.

Status: open. Area: Accounting.

**Found by** a model tester. Site 1 was drained and removed, its former next site got a new machine, and site 1 returned with a new disk. The export failed in 5 of 5 runs, and one of two totals was 101.5%.

**Cause.** By the code, adopted files pass on to the holder's copy, but the removed site's history time and used serials do not.

**Fix.** None was attempted. Both should pass on with the files.

**Test.** None.
