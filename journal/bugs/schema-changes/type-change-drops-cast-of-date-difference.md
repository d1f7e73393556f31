# A type change drops the cast in a difference of a timestamp and a date

Found by an independent tester (a model). A check or an index had `departure - arrival`, and `departure` changed from `timestamp` to `date`. The difference became an integer, where
PostgreSQL keeps an interval: 42883 in a comparison with an interval, otherwise another value.

**Cause.** `hasCrossTypeOperators` assumes that `-` exists for each pair of date-time types. PostgreSQL has only comparisons for those, and casts the date.

**Fix.** Only a comparison of two date-time types has no cast.

**Wrong guess.** The report said that a date before `AT TIME ZONE` loses its cast too. It is PostgreSQL that loses it, because it prints the arguments of SQL-syntax calls without implicit casts
before it parses them again. Spate kept the cast, and now drops it.

**Cost.** None.

**Test.** `ddl/testdata/retyped_dates.sql`, recorded from PostgreSQL, and `ddl.TestRandomChangesUnderDefinitions`.
