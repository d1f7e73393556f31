# has_column_privilege failed queries over pg_attribute

Found by an independent tester (a model), in [the fix of that function](column-privilege-ignores-column.md). A query over `pg_attribute` got 42703
once any table had a dropped column, or if it filtered by table after the call.

**Cause.** The function raised PostgreSQL's error for an unknown name. PostgreSQL exempts the names of dropped columns, and its planner applies the filter on the
table first. Spate's does not.

**Fix.** An unknown name gives NULL, as an unknown number does. Exempting only dropped columns would have left the second kind of query failing.

**Cost.** A mistyped column name is no error.

**Test.** `ddl/testdata/lock_and_column_privileges.sql`.
