# ALTER COLUMN TYPE needed USAGE on the schemas in stored text

Found by an independent tester (a model).

**Symptom.** A table's owner got 42501 for the schema of the column's old type.

**Cause.** The affected defaults, checks and index expressions were defined again as if the current role had written them.

**Fix.** They are compiled as stored text, which can call the overloads of the functions that it called before.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
