# GIN indexes

Subject: SQL language

River and Medusa create GIN indexes in their migrations. A definition without entries would have let them install, but every search would
scan the table and conflict with all its writers.

An entry is an ordinary index row: a 64-bit hash of a token, then the primary key. So backfills, `CONCURRENTLY`, moves, backups and statistics
apply unchanged. Posting lists would be smaller, but make all writers of a token contend for one row.

| Decision | Reason |
|---|---|
| Both `jsonb` classes hash each scalar with its path | PostgreSQL's default class lists keys and values apart, and most rows share the keys |
| Every row is fetched and tested | Hashes can collide, and containment depends on nesting |
| The keys stream into the fetch | The key lists of `OR` and `IN` are materialized, so a common token would have turned a valid scan into 54000 |
| An intersection follows the list that reaches furthest in one batch, and skips ahead in the others | Its cost is that of the rarest token. A lookup in another list costs as much as fetching the row. |
| A search without tokens, such as `@> '{}'`, lists the primary index | A plan is shared by all parameter values |
| A key on a column is stored as an expression | No code then takes the index for one that covers or orders the column, such as a foreign key's search for children |

BRIN builds a B-tree. Rows are ordered by primary key in files that compaction rewrites, so there are no stable block ranges to summarize.

Measurements are in [applications](applications.md).
