# A subquery in a select list failed with 0A000

Found by an independent tester (a model).

**Symptom.** A subquery with `'t'::boolean` or a quoted window name gave "storing this expression is not supported".

**Cause.** Repeated subqueries were recognized by their deparsed text, which does not exist for every tree.

**Fix.** The key is the serialized syntax tree without its locations.

**Rejected.** Deparsing without verification, which could give two different subqueries one key.

**Cost.** A statement with a repeated subquery shares its plan only with statements that have the same literals.

**Test.** `testdata/rewrites.sql`.
