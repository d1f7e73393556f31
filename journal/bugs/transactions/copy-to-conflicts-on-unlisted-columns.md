# COPY TO conflicted on columns that it did not list

Found by an independent tester (a model), also at `f32a0160`. A transaction that ran `COPY t (a, b) TO STDOUT` and then wrote got `40001` after a change of any other column.

**Cause.** The export decoded, and so tracked, whole rows.

**Fix.** It reads only the listed columns, at no cost.

**Test.** `sim.TestCopyToConflictsOnlyOnListedColumns`.
