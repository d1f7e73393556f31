# A dump changed the meaning of IN lists

Found by an independent tester (a model).

**Symptom.** A check on a `real` column compared in double precision, so no row was restored.

**Cause.** Every list was printed as `ANY (ARRAY[...])`, and a literal lost the fields of its interval type.

**Fix.** A list stays `IN` unless the array is equivalent. An interval literal keeps its fields.

**Cost.** None.

**Test.** `TestPrintedDefinitionsKeepTheirMeaning` and its variant on PostgreSQL.
