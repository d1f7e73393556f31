# A routine silently replaced an unimplemented function of PostgreSQL

Found by an independent tester (a model).

**Symptom.** An old `public.to_number(text, text)`, which PostgreSQL hides behind `pg_catalog`, ran and stored 1999 for 19.99.

**Cause.** A function that is not implemented took part in the resolution only if nothing matched.

**Fix.** If a routine wins, the call is resolved again among the routines and the signatures of PostgreSQL. If one of those matches as well, the routine is no candidate. Stored text keeps its routine.

**Tried and undone.** A domain, enum or table with the name of an unimplemented type, such as `money` or `line`, replaces that type too. d36c29d7 gave 0A000 for the unqualified name. An independent
tester (a model) showed that every trigger of 0.5.0 that names such a domain then failed, and with it each insert. The name means the only type of that name that Spate has, so the reference
now states the difference. Such a type is printed with its schema, so that PostgreSQL reads the same one (`sql.TestUserTypeReplacesUnimplementedTypeAndIsPrintedWithSchema`, `ddl/testdata/hidden_types.sql`).

**Cost.** A routine that stands in for such a function must be qualified, or its schema must precede `pg_catalog` in the search path.

**Test.** `TestRoutineDoesNotReplaceUnimplementedFunction`, and `overloads.sql` in `internal/sql/testdata`.
