# A scan of an index on a routine with an unqualified call gave 54000

Found by an independent tester (a model). The quoted body of an indexed routine called a routine in `public` without its schema. `count(*)` over 800,000 entries gave
54000 on nodes with 256 MiB. d124d5a answers it.

**Cause.** The scan computes each key [with `search_path = pg_catalog`](../privileges/select-runs-reader-function-as-table-owner.md). The call fails there, so every entry
counts as outdated and its primary key is kept in memory.

That was a cost of the fixes for [lost rows](../types/stale-domain-index-read-after-drop-domain.md) and a privilege escalation, which were worse.

**Fix.** Once the statement uses half of its memory, further keys go to a hash table in a temporary file.

**Rejected.** Keeping the reader's path for a session of the table's owner would be safe, but would not help other roles.

**Cost.** Two system calls for each such key.

**Test.** `ddl.TestScanOfIndexOnRoutineWithUnqualifiedCallNeedsNoMemoryPerRow`.
