# ADD COLUMN shifted the columns of an aliased join

Found by an independent tester (a model).

**Symptom.** The view returned the new column in place of another.

**Cause.** The alias list of a join did not count as depending on positions.

**Fix.** It does, so the table is projected.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
