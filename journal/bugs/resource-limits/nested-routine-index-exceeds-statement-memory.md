# A scan of an index on a routine with an unqualified call gives 54000

Found by an independent tester (a model). The quoted body of an indexed routine called a routine in `public` without its schema. `count(*)` over 800,000 entries gave
54000 on nodes with 256 MiB. d124d5a answers it.

**Cause.** The scan computes each key [with `search_path = pg_catalog`](../privileges/select-runs-reader-function-as-table-owner.md). The call fails there, so every entry
counts as outdated and its primary key is kept in memory.

**Open.** It is a cost of the fixes for [lost rows](../types/stale-domain-index-read-after-drop-domain.md) and a privilege escalation, which were worse. Keeping the reader's path
for a session of the table's owner would be safe, but would not help other roles. Spilling the set to disk would. Neither was tried.

**Test.** `ddl.TestKnownBugScanOfIndexOnRoutineWithUnqualifiedCallNeedsMemoryPerRow`.
