# Renaming an empty enum label added a label

Found by an independent tester (a model).

**Symptom.** Rows kept the empty label.

**Cause.** The syntax tree cannot tell an empty label from an absent one.

**Fix.** The parser marks an empty label from the statement's tokens.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
