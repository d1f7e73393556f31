# citext_pattern_ops was dumped without its schema

Found by an independent tester (a model). PostgreSQL did not restore the unique index.

**Cause.** Only GIN classes recorded their extension.

**Fix.** The printer finds the extension of that class, so existing indexes are covered too.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
