# EXECUTE converted its arguments by explicit casts

Found by an independent tester (a model).

**Symptom.** `'EURO'` was cut to fit a domain over `varchar(3)`, `true` became an integer, and an enum outside the search path was
not found.

**Cause.** The node built and ran the text `SELECT CAST(argument AS name)`.

**Fix.** The engine compiles each argument, and assigns it to the declared type and the parameter's type. Subqueries, aggregates
and set-returning functions get PostgreSQL's errors.

**Cost.** Arguments are compiled for each `EXECUTE`. A step carries the declared type names.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/execute_arguments.txt`.
