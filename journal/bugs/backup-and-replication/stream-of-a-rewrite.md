# The stream of a rewrite duplicated rows, or omitted a NULL

Found by an independent tester (a model), with a PostgreSQL 18 subscriber.

| Transaction | On the consumer | Cause | Fix |
|---|---|---|---|
| `ADD PRIMARY KEY`, or `ALTER TYPE` without a key, under a `publish` that lacks `truncate` | Every row twice | The rewrite is sent as `TRUNCATE` and all rows, and each half was filtered by itself | 55000, unless the table was empty. A rewrite that needs no published update or delete no longer takes that form. |
| `ADD z int DEFAULT 5`, `SET z = NULL` and a rewrite | 5 | The old row has no `z`, which compared equal to NULL | A rewrite that adds a column sends every row. The default at the commit would not tell, because migrations drop it again. |

Most of the rewrites that gave 55000 are [now refused or omitted](rewrite-ends-stream-without-truncate.md).

**Tests.** `TestStreamRefusesARewriteThatNeedsAnUnpublishedOperation`, `TestStreamHasTheNetChangesOfEachTransaction`.
