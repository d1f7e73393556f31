# One short run in a hundred lifts the limit on long statements

Found by an independent tester (a model). 250 connections ran a report of 30 ms on one core, and its parameter sometimes selected a single row.

| Short runs | Median, s | 90th percentile, s |
|---|---|---|
| 0% | 1.6 | 2.0 |
| 1% | 1.9 | 7.6 |
| 3% | 8.1 | 8.8 |
| 3%, without the limit | 6.7 | |

**Cause.** By reading: [one short run exempts its statement](short-query-refused-as-other-text.md), and the next sweep releases all held requests. They contain further short runs, which end first.
The manual said 6%, which was a wrong guess from the weights of the score alone, and now says 1%.

**Open.** No fix was tried. Releasing a few requests in each sweep may bound it, but each earlier version of this limit refused requests that it should have served.

**Test.** `admission.TestKnownBugOverloadOfSometimesShortStatementIsUnbounded`.
