# The history of a match, and the check before kickoff

## Problem

Three minutes after an outage of all viewers, the operations page said "All viewers on time". It kept 180 samples in memory and no
past problem. The runbook's checks before kickoff were six manual steps, and `status` exited with 0 during a critical problem.

## Incidents

An incident is a period in which successive polls find the same *kind* of problem. Three ways to tell that two problems are the same:

| Key | Why not, or why |
|---|---|
| Topic and severity | A lasting warning, such as a track that some browsers cannot play, would absorb every later one of its topic |
| The title without digits | A guess, and "site 3" and "sites 3, 4" differ |
| A title without servers and counts, which the problem supplies | Chosen |

**Wrong guess.** A problem that returned within 10 s continued its incident. The first run on real processes then merged the start of
the cluster with a pause of the origin 5 s later, and reported 13.6 s for an outage of 9 s. The limit is now 3 s, which covers one
poll that timed out.

That pause first appeared as three incidents of 3, 4 and 1 s, because its apparent cause changed. All causes of a stopped stream
are now one kind. The start is up to 5 s late, which is when the edges give up the origin.

An incident that was open when the dashboard stopped has no end. The page says "at least" and that the dashboard was down.

## Samples

Each 10 s keeps the worst value of every figure, not the mean, so that an outage of 2 s is still visible in a chart of 4 hours.
12 hours are 4,320 samples, whatever the number of sites. They have their own URL, which the page requests only when it has changed.

## Storage

One file, replaced atomically every 10 s and at each start or end of an incident. An appended log would write less, but needs rotation
and a rule for a torn line, and the file has about 1 MB. A directory that cannot be written is a problem on the page and no reason to
stop: during a match, a dashboard without a history is better than none.

## `preflight`

It tests the credential by reading `/full_status`. The runbook used `resume-joins`, which would have undone a deliberate freeze.
The supply comes from the servers' metrics and goes through the model of `plan`. Schedulers report slots and not upload rates, so the
command searches the upload rate that gives the mean number of slots, rounded down.

Warnings about clients (banned nodes, refused tokens, a few skips) are notes and not failures. A fleet of a million always has some,
and a check that always fails is ignored.
