# Suspicions about privileges, schemas and upgrades

Independent testers (models) raised these by reading, or saw them once. A developer (a model) examined each. Those that were bugs have entries of their own.

| Suspicion | Result |
|---|---|
| An open transaction consumes sequence values after its membership is revoked | Run: it gets 42501 and no value. One value is skipped, as after any retry. |
| An open transaction that only reads can evaluate a domain check after losing `EXECUTE` | Run: true, and as documented. It is ordered before the revocation. |
| A cast of `'{"zzzzzz"}'` through `text` to an array of a domain over `varchar(3)` truncates | Run: 22001, as in PostgreSQL. |
| The check of `REPLICATION` parses its result from an offset that a flush invalidates | Read: the output is flushed at each ReadyForQuery, so the offset is 0. After a full pipeline without Sync it would exceed the result, which denies the command. |
| Any role can put its table into another's partition group, and split that | Read: true. Groups affect only speed, and the boundaries of a cluster are limited. |
| An existing empty `--output-dir` keeps mode 0755 | Read: true. The credentials in it are readable only by their owner. |
| A restore does not check `SET ROLE` while a proxy or node runs an earlier build | Read: every build with protocol version 7 reports the role, and processes of different versions refuse each other. |
| Three errors for lack of space or memory make the upgrade skip a recomputation for good | Read: true, and deliberate. All statements wait for the upgrade, so further attempts would also block the deletion that frees the space. The index can become invalid, and the log names the table. |
| The review of old definitions is quadratic in the number of tables | Read: each stored object decodes a new catalog version. With 1,000 tables of 0.4.0 or 0.5.0, the first statement took 0.04 s after `spate dev` had started; 4,000 were not measured again. Unchanged. |
| After an upgrade, `spate dev` restarts a crashed storage node with the new binary | Not run. It matters only for a release that changes the storage nodes' own protocol, for which the upgrade guide has separate steps. |

These documented differences were considered again, and stay:

| Difference | Reason |
|---|---|
| `DROP ... CASCADE` of a function in a domain's default drops only the default | PostgreSQL also drops the domain and its columns. A program that follows the reference would lose data. |
| `'now'` and enum literals in a prepared statement are resolved at each execution | PostgreSQL resolves them again whenever it invalidates the plan, so no program can rely on the earlier value. |
| `is_superuser` describes the login; a check is validated as the table's owner | The first decides no privilege. The second keeps the owner's routines from running with a superuser's privileges. |
| An index misses rows after an `IMMUTABLE` routine has changed its results without being replaced | As in PostgreSQL. No catalog change marks that moment, and a replacement rebuilds the index. |
| Bodies that a rename of an earlier release has bound to another name, and entries that one has removed | The stored text compiles and has one meaning, and nothing records the former one. Only the application's source can repair it; the changelog says how. |
