# A routine silently replaced an unimplemented function of PostgreSQL

Found by an independent tester (a model).

**Symptom.** An old `public.to_number(text, text)`, which PostgreSQL hides behind `pg_catalog`, ran and stored 1999 for 19.99.

**Cause.** A function that is not implemented took part in the resolution only if nothing matched.

**Fix.** If a routine wins, the call is resolved again among the routines and the signatures of PostgreSQL. If one of those matches as well, the routine is no candidate. Stored text keeps its routine.

**Open.** A domain with the name of an unimplemented type, such as `money`, still replaces it. Refusing the name would fail every column that uses such a domain, so no
fix was tried. `TestKnownBugDomainReplacesUnimplementedType` shows it.

**Cost.** A routine that stands in for such a function must be qualified, or its schema must precede `pg_catalog` in the search path.

**Test.** `TestRoutineDoesNotReplaceUnimplementedFunction`, and `overloads.sql` in `internal/sql/testdata`.
