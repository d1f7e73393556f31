# spate_split gave XX000 for a key over 4 KiB

Found by an independent tester (a model).

**Cause.** Only the controller checked the length, and its refusal has no SQLSTATE.

**Fix.** The function gives `54000`.

**Test.** `TestSplitRejectsOversizedKey` in `internal/sql`.
