# DROP DATABASE failed if a session had a temporary table

Found by an independent tester (a model).

**Symptom.** 55006 after 5 s, even with `FORCE`.

**Cause.** The statement waited for the sessions under the catalog lock, which a closing session needs.

**Fix.** It waits before it takes the lock, and checks again under it.

**Cost.** None.

**Test.** `TestDropDatabaseLetsSessionsDropTemporarySchemas`.
