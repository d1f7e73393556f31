# A routine silently replaced an unimplemented function of PostgreSQL

Found by an independent tester (a model).

**Symptom.** An old `public.to_number(text, text)`, which PostgreSQL hides behind `pg_catalog`, ran and stored 1999 for 19.99.

**Cause.** A function that is not implemented took part in the resolution only if nothing matched.

**Fix.** If a routine wins, the call is resolved again among the routines and the signatures of PostgreSQL. If one of those matches as well, the routine is no candidate. Stored text keeps its routine.

**Later fix.** A domain, enum or table with the name of an unimplemented type, such as `money` or `line`, replaced that type too. The unqualified name now gives 0A000, and is printed with its schema.
Existing columns refer to the type by OID, and stored text and routines under an index keep their meaning (`sql.TestUserTypeDoesNotReplaceUnimplementedType`, `ddl/testdata/hidden_types.sql`).

**Cost.** A routine that stands in for such a function must be qualified, or its schema must precede `pg_catalog` in the search path.

**Test.** `TestRoutineDoesNotReplaceUnimplementedFunction`, and `overloads.sql` in `internal/sql/testdata`.
