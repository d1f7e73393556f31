# Generated sessions for state that outlives a statement

Subject: Testing

Testers found dozens of wrong answers that the statement generators could not: they need several schemas, a session's zone, or a
schema change between a definition and its use. Seven grammars in `internal/proxy/testdata` cover those kinds. To show that they can
find them, each ran 100 sessions against e172df4, which has those bugs.

| Grammar | Sessions that differ from PostgreSQL | Example |
|---|---|---|
| `search_paths` | 24 | A generated column loses `public.` |
| `time_zones` | 73 | `IST` in an Indian session |
| `merge` | 4 | A cached subquery on `merge_action()` |
| `domains` | 41 | Unchecked fields of a row |
| `definitions` | 21 | `DROP COLUMN` under a view; a default after a type change |
| `rewrites` | 81 | Counts of volatile calls; an ungrouped column |
| `references` | 1 | The turn of a `NO ACTION` check |

They also found new bugs in [`MERGE`](../bugs/queries/merge-counts-suppressed-update-as-change.md), [abbreviations](../bugs/types/changing-abbreviation-gives-other-time.md)
and [grouping](../bugs/queries/grouped-field-of-whole-row-rejected.md), and two [further differences](../bugs/queries/remaining-sql-differences.md). Bugs that need
concurrent sessions or faults are beyond them.

The grammars once avoided four cases. They now include [a volatile operand of `IN`](../bugs/queries/volatile-operand-of-in-list-runs-once.md), which needed a fix, and a referential action that another one repairs,
which had been fixed meanwhile (`nullable_references`; 200 sessions each). In a `WHERE` clause, the items of `NOT IN` ascend in cost, by which PostgreSQL sorts their comparisons. They still avoid [three stated differences](../bugs/queries/remaining-sql-differences.md): the discarded call beside a set-returning function, the stale plan after a domain is renamed,
and `GMT` as the zone of `date_add` in Dublin. `domains` avoids [an open bug](../bugs/types/stored-value-fails-unvalidated-domain-check.md).

A rare session of `domains` differs because PostgreSQL keeps a cached cast after a constraint is added to the base of a domain; a new session there gives Spate's error.

An eighth grammar, `own_writes`, found [a difference in locking clauses](../bugs/locks/lock-returns-row-changed-by-with-query.md).
