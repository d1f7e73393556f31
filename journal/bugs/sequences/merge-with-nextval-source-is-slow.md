# MERGE was up to 18 times slower if its source called nextval

Found by an independent tester (a model). 20,000 rows took 4.9 s on a busy machine, instead of 0.27 s, although nothing read `currval`. It showed only if the target had partitions on other nodes.

**Cause.** 1b5a083b, the fix of [`currval` in `MERGE`](merge-default-and-returning-read-last-value-of-source.md), read one row at a time in every join with side effects. Each row probably cost a round trip; that was not profiled.

**Fix.** cccaaada does so only if something in the statement can observe the difference. That entry has the rule.

**Cost.** Those statements keep a round trip for each row.

**Test.** The last statements of `internal/sql/testdata/merge.sql` cover the cases that need single rows. They do not measure the time.
