# A long INSERT without nesting exceeded the limit on backtracking

Found by an independent tester (a model), in [the fix for backtracking](parser-backtracking-ignores-timeout.md).

**Symptom.** 12,000 rows with one `substring` each got `54001`. They parse in 1 s.

**Cause.** Each failed trial counts the characters before it. That was charged at its real time against a limit of about 2 s.

**Fix.** Such a statement is parsed in fragments, without failed trials, and has no such limit.

**Failed.** Allowing 32 times as long let a statement of several MiB parse for 20 s, during which it could not be canceled.

**Test.** `TestLongListOfTrialsIsAccepted` in `sql/parser`.
