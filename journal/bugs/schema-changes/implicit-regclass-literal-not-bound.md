# An implicit regclass literal resolved in public

Found by an independent tester (a model).

**Symptom.** A default took values from another schema's sequence.

**Cause.** Only explicit casts and the arguments of sequence functions were bound.

**Fix.** The compiler reports the type and value of each literal, so all that name an object are bound. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
