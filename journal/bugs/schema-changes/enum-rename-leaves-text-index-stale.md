# Renaming an enum label left an index stale

Found by an independent tester (a model).

**Symptom.** An index on `state::text` missed rows.

**Cause.** Casts between enums and text counted as immutable.

**Fix.** They are stable, so such an index gives 42P17. A rename is refused while an older catalog holds one.

**Cost.** None.

**Test.** `TestLabelThatIndexOfOldFormatStoresCannotBeRenamed`, `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
