# Replacing a routine by its own text made a generated column stale

Found by an independent tester (a model). It was a regression before the release of 0.6.0.

**Symptom.** After the upgrade, a repeatable migration replaced a routine with `NULLIF(timestamp, timestamptz)`. A lookup then missed the old rows of a generated column that called it, and the unique column accepted a duplicate.

**Cause.** The replacement got the [current binding rules](../../decisions/binding-versions.md). That rebuilt the indexes on the routine, but generated values are not computed again.

**Fix.** While a generated column can call an old routine, its replacement inherits the old rules, with a quoted or a standard body. Comparing the texts was rejected, because an edited comment would then change the results.

**Cost.** A new body of such a routine keeps the differences of 0.5.0 from PostgreSQL. A routine under another name has the current rules.

**Test.** `TestReplacedRoutineKeepsBindingOfGeneratedColumn` in `internal/sql/ddl`.
