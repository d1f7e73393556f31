# Referential actions after a large insert wrote one file per row

Found by a developer (a model), with [the memory that those files retained](../log-and-files/cached-tails-retain-replaced-runs.md).

**Symptom.** On a node with 128 MiB, `WITH added AS (INSERT ...) DELETE ...` of 60,000 rows each, with `ON DELETE SET NULL` and an `AFTER` trigger, got 54000
after 140 s, whether it was valid or violated a foreign key. Without that retained memory, it had not ended after 200 s. d124d5a also gives 54000.

**Cause.** Once a statement has inserted many rows, its new keys bypass the lock table, and so did the index entries of its actions. A scan cannot read the
buffer that holds them, so each action's search for children first wrote a file. Adding a file takes time in proportion to the earlier ones.

**Fix.** A scan that needs a file ends the bypass. It starts again after another 2 MiB of new rows. The statement takes 3 s.

**Test.** `sql.TestActionsAfterBulkInsertNeedNoFilePerRow`.
