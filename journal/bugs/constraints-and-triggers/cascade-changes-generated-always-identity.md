# ON UPDATE CASCADE changed a GENERATED ALWAYS column

Found by an independent tester (a model). PostgreSQL gives 428C9.

**Cause.** Only the binder of `UPDATE` tested it.

**Fix.** The action does too.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
