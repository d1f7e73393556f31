# An error in a pipeline undid DISCARD ALL

Found by an independent tester (a model).

**Symptom.** After `DISCARD ALL` and a failing statement in one pipeline, the session had its earlier role and settings again.

**Cause.** The command changed only the current settings, and a rollback returns to the committed ones.

**Fix.** It commits the implicit transaction and replaces the committed settings.

**Cost.** None.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/resets.txt`.
