# The cleanup of a temporary schema held the catalog lock without bound

Found by an independent tester (a model).

**Symptom.** An index function slept during the cleanup, and no schema change could run.

**Cause.** The cleanup rewrote a table, and no client could cancel it.

**Fix.** The cleanup calls no routine; see [the related bug](../privileges/temp-schema-cleanup-runs-as-superuser.md).

**Rejected.** A timeout: the schema would be dropped as abandoned an hour later, and hang the statement of another session.

**Cost.** A temporary schema stays while the primary key of a permanent table with such an index depends on it.

**Test.** `TestTemporarySchemaCleanupCallsNoRoutine`, `TestTemporarySchemaCleanupKeepsKeyOfPermanentTable`.

**Open.** The unrelated temporary tables of that schema stay too: `TestKnownBugAbandonedSchemaStaysIfItsDropCallsRoutine`.
