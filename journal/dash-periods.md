# Periods that are not what their start says

## Prepared periods

**Problem.** A listed segment was due at once, so an advertisement whose timeline is complete 30 s early [displaced the live segments](bugs/announced-period-displaces-live-segments.md).

| Option | Verdict |
|---|---|
| Every listed segment waits for its time | A packager whose `availabilityStartTime` is late would be delayed by that error for ever |
| Compare with `publishTime` | It may be constant, absent, or [step back](bugs/clock-step-restarts-source.md) |
| Wait until the previous period's timeline is complete | The whole advertisement then arrives as one burst |
| Compare with the lead of the live timeline | Chosen |

Whenever a live timeline grows, its end shows how far the packager is ahead of the origin's clock. A period is prepared if it lists segments while its start is over 2 s beyond that lead,
or if its first listing ends over a segment and 2 s beyond it. Each of its segments is then due at its availability time, less the lead. In an origin's first MPD, the
second rule needs a timeline that fills the period, because any other may only show a clock that is ahead.

## A sliding start

**Problem.** A period was identified by its start, which [some packagers advance](bugs/sliding-period-start-repeats-window.md).

`Period@id` alone does not suffice, because a restarted packager reuses it. The oldest period continues the previous MPD's if the id and the templates are equal, and either its timeline starts
within the previous one or its numbers keep their times. It is then restated with the first start, so the followers see a period that never moved.
