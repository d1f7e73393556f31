# Suspicions about streams, backups and storage

Independent testers (models) raised these by reading, or saw them once. A developer (a model) read the code for each. Only the first five rows were run.

| Suspicion | Result |
|---|---|
| MinIO's `SlowDownWrite` for one key of a deletion is final | It was. It is now retried (`TestErrorsOfDeletedKeysAreClassified`). |
| After lost credentials are replaced, branches get 403 and an incremental backup is refused | Both follow from the new key and identity. The guide has the steps now, which were run with `spate dev`. |
| The positions of two transactions' changes overlap, so a consumer that resumes by them skips some | [True](resumed-consumer-matches-position-of-later-change.md). |
| `pg_index.indisreplident` is false after `REPLICA IDENTITY USING INDEX` | The table has a full identity then, as the guide says, and its catalog and dump show that. |
| A table whose only column is generated stops a PostgreSQL subscriber's copy | It does with a PostgreSQL publisher too, with the same error. |
| A stream takes 15 s to start | It replays up to an hour of logs, one pack per round. Keepalives continue meanwhile, so it is slow but ends. |
| A subscriber's generated column replaces a published value | Deliberate: the column keeps its definition, and a publisher's generated key needs that. The guide says so. |
| A delete is skipped if a partition's identity differs from its root's | As in PostgreSQL. |
| A snapshot accepts a slot with one copy, which a later seal omits | A seal includes such a slot too, so that every later scan agrees. Only the loss of that copy could omit it. |
| Throttled racers let the test of conditional writes pass without a race | True. Refusing a throttled store would stop failovers in an overload, and the controller repeats the test. |
| A 5xx of MinIO's health check ends a controller | A response without the quorum header is retried. |
| Endpoints are compared by `HEAD`, so a disk that is slow only for reads is not avoided | It costs a hedge delay per cold read, and no request fails. Unchanged. |
| A slow leader whose link buffers for seconds keeps its shard unusable | The tester saw it only behind a relay, and not with `tc`. Not reproduced. |
| With low space and one base, the whole history is discarded | A history cannot start after its only base. The guide says so now. |
| Deleting `_history/` does not free enough of a quota | Its files are freed only by a controller. The guide now says to raise the quota then. |
| The expiry of snapshots reads their file lists serially | It delays the next snapshot, once per eighth of the retention. Unchanged. |
| The entries of a writer that resumes after its log was collected stay | [True](../log-and-files/entries-of-resumed-writer-never-collected.md). |
