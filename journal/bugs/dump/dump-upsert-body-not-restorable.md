# A dump with ON CONFLICT in a standard body did not restore

Found by an independent tester (a model).

**Symptom.** The routine preceded the primary key in the dump, and failed with 42704 or 42P10. Renaming a constraint broke a body
that named it.

**Cause.** The compiler did not report the constraint of `ON CONSTRAINT`, and required the inferred index when the routine was
created.

**Fix.** A named constraint is a dependency, which orders the dump, follows renames and restricts drops. An inferred index is
required only when the body runs, as in PostgreSQL.

**Cost.** None.

**Test.** `ddl/testdata/conflict_targets.sql`, recorded from PostgreSQL.
