# public.excluded.hits was ambiguous in an upsert

Found by an independent tester (a model). It was a regression of
[reporting that ambiguity](unsupported-forms-report-undefined-object.md).

**Cause.** Every read of a target named `excluded` gave 42P09.

**Fix.** Only a qualifier without a schema does. A stored body gives such a target an alias.

**Cost.** None.

**Test.** `TestUnsupportedFormsAreNotReportedAsUndefined` in `internal/sql`.
