# A default ignored a user-defined nextval

Found by an independent tester (a model).

**Symptom.** `app.nextval(...)` returned the sequence's plain value.

**Cause.** Only the last part of the name was compared, as for the type `serial`.

**Fix.** A default counts as a sequence only if it calls no user-defined function. `serial` must be unqualified.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
