# A key update without a net effect conflicts with a new publication

Open. Found by an independent tester (a model). A transaction inserts a row into an older table, updates its primary key, creates a publication without `delete`, and writes again. It gets 0A000, although a stream would have only an insert.
A key update that `ROLLBACK TO` has undone gives 40001 if another session creates that publication. 0.5.0 commits both, but [could send half of a real key update](own-publication-splits-earlier-key-update.md).

**Cause.** `kv.WritesUnrecordedKeyUpdate` is one flag per table, and a dependency on the catalog outlasts `ROLLBACK TO`.

**Fixed part.** A table that the transaction has truncated is exempt from the 0A000, since its stream has only inserts. The error now names the primary key and `publish`, and has a hint.

**Not attempted.** Exempting inserted rows needs the origin of each updated row. Undoing dependencies would change the validation of all statements, whereas the 40001 only needs a retry.

**Test.** `sim.TestKnownBugKeyUpdateWithoutNetEffectConflictsWithNewPublication`.
