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

The grammars avoid these cases, in which PostgreSQL's answer follows from its implementation, and Spate's is kept:

- PostgreSQL evaluates a volatile operand of `IN` once per column in the list, and a volatile output beside a set-returning function once
  more per set.
- It checks a row that a referential action has updated, and can fail before another action repairs or deletes that row.
- A prepared statement keeps working after its domain is renamed.
- In Dublin, `date_add` takes `GMT` for a zone with summer time.

A rare session of `domains` differs because PostgreSQL keeps a cached cast after a constraint is added to the base of a domain; a new session there gives Spate's error.

An eighth grammar, `own_writes`, found [a difference in locking clauses](../bugs/locks/lock-returns-row-changed-by-with-query.md).
