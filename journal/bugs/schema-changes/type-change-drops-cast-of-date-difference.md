# A type change drops the cast in a difference of a timestamp and a date

Found by an independent tester (a model). A check or an index had `departure - arrival`, and `departure` changed from `timestamp` to `date`. The difference became an integer, where
PostgreSQL keeps an interval: 42883 in a comparison with an interval, otherwise another value.

**Cause.** `hasCrossTypeOperators` assumes that `-` exists for each pair of date-time types. PostgreSQL has only comparisons for those, and casts the date.
A date before `AT TIME ZONE` loses its cast too when it becomes a `timestamp`.

**Open.** No fix was tried. `TestKnownBugTypeChangeDropsCastOfDateDifference` shows it.
