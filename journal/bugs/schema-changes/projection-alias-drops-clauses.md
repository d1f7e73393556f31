# A view lost the clauses of a subquery with the alias original_columns

Found by an independent tester (a model).

**Symptom.** A view over `(SELECT id FROM t original_columns WHERE id > 1)` returned all rows.

**Cause.** That alias marks the projections that keep a view's meaning when columns change, and the binder reads only their select list.

**Fix.** In a stored definition, such a subquery gives 0A000 unless it only lists unqualified columns.

**Cost.** An existing view of that form gives the error too.

**Later fix.** PostgreSQL qualifies the columns when it prints a projection, so a dump that had passed through it was refused. New text now loses that qualifier.

**Tests.** `TestViewWithTheProjectionAliasDoesNotLoseClauses`, `TestProjectionWithQualifiedColumnsIsRestored`.
