# Stored definitions that print the name of citext depended on the search path

Found by an independent tester (a model), in no release. A database of 0.5.0 had `CHECK (pg_typeof(email)::text = 'citext')`, and a unique index on an `IMMUTABLE` routine with the same conversion. Without the extension's schema in the search path,
the check gave 23514, the index accepted a duplicate, and a dump of 0.5.0 did not restore.

**Cause.** [A fix for dumps](../dump/dump-omits-schema-of-citext-regtype.md) made the output function of `regtype` qualify `citext`, as PostgreSQL does. The upgrade neither rebuilt such indexes nor validated such checks.

**Fix.** The text of a value is the bare name again. Only a constant in a printed definition has the schema.

**Cost.** PostgreSQL again refuses a dump with that value in a `regtype` column.

**Test.** `ddl.TestDefinitionsThatPrintCitextIgnoreSearchPath`.
