# A domain's expressions had no dependencies

Found by an independent tester (a model).

**Symptom.** After a rename or a drop, its tables were unwritable.

**Cause.** Domains were missing from the list of stored expressions.

**Fix.** `catalog.ListDefinitions` includes them. `CASCADE` drops only the check or the default.

**Rejected.** Dropping the domain with its default, as PostgreSQL does: that drops columns and their data.

**Cost.** None.

**Test.** `TestDroppingSequenceOfDomainDefaultKeepsItsColumns`, `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
