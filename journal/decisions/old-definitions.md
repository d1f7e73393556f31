# Definitions of earlier versions

Subject: Catalog and schema

## Problem

Definitions are [stored as text](stored-definitions.md), so each fix of the compiler could change an existing one. Each such fix had kept the
old meaning behind a flag, and printed a cast or a rewritten constant for dumps. That left ten known wrong answers. An old `BEGIN ATOMIC`
routine deleted 3 rows instead of 1, because an earlier `ADD COLUMN` had captured the name of its parameter.

## Design

Catalog version 4 reviews each older object once, before the other tasks of the upgrade (`ddl/upgrade_review.go`).

| Case | Action |
|---|---|
| The text has one meaning, which was evaluated wrongly: `citext` as a later argument, a number for a domain over `interval` | It gets PostgreSQL's meaning. Indexes and generated columns are recomputed, and a violated check becomes `NOT VALID`. |
| An index on a routine, which may have been replaced | Rebuilt |
| An unbound standard body whose tables are unaltered | Bound like a new one |
| Such a body, or a view with the whole row of a join, on a relation that may have changed columns | Refused with 55000, which has its text |
| A generated column without an immutable spelling: a cast between text and an array of an enum | It becomes an ordinary column, with a check that refuses writes |

A refused routine gets a PL/pgSQL body that raises the error. So the compiler needs no flag, and a dump carries the refusal, also into PostgreSQL.

Two rules prevent new cases. A change of an indexed routine rebuilds the index. A statement prints each view and body that it stores, and fails
if a restore would not give the same meaning.

This removed the flag `HasCaselessCall`, the three variants of each `citext` call, the planner's exclusion of their indexes, and the conversion of
old bodies during later schema changes.

## Options

- **Refuse the `citext` and `interval` definitions too.** That was the first plan. It needs the flags to find them and to print them, and stops
  writes for text that is not ambiguous.
- **Refuse a body only if one of its names has two meanings today.** That finds `ADD COLUMN`, but no rename: after one, the name has a single, wrong
  meaning. No version records column changes, so the review uses the table's revision, minus what its indexes, triggers, comments and referencing keys explain.
  The cost is needless refusals, as after `GRANT`, `TRUNCATE` or an `ALTER TABLE` that preceded the routine.
- **Keep an index when its routine is replaced, as PostgreSQL does.** Spate computes the key of an old row to delete its entry, so it also left
  entries that gave 23505. The rebuild costs what `CREATE INDEX` does, and is skipped if the body is unchanged. It needs the table's owner, as whom the new body runs.
- **Print the remaining views correctly.** `GROUP BY x` and repeated aliases now are. The others need stars expanded by position, which a stored tree
  would give for free.
- **Fail a prepared statement after `RENAME VALUE`.** Its text is valid, and a driver's statement cache would repeat the error.
  PostgreSQL gives Spate's result as soon as it analyzes the text again, as after `ANALYZE`.

## What failed

The first recomputation kept the old value of a generated column, because its row violated a check that was about to become `NOT VALID`. It now ignores those checks.

About 2,000 generated views with whole rows, aliases and joins were then restored into PostgreSQL. They showed two wrong answers that the known cases
had missed: a printed `x.*` with a repeated alias gained an added column, and `(j).id` chose the first of two columns of that name. Both are errors now.
The remaining failures were [views that PostgreSQL itself refuses](../bugs/queries/ungrouped-column-of-subquery-is-accepted.md).

A rename under catalog version 3 stored an old view, or an old body with its own `SET search_path`, like a new one.
An independent tester (a model) made such a body delete 3 rows instead of 1. The review now refuses it if a column hides an argument that it never reads.
The others cannot be told from definitions that were created again under version 3, which must keep working, so they keep that version's meaning.

The tester also found:

- **A quoted body of version 3 was refused** if it equalled the deparser's output, as the standard bodies of version 2 do. That now needs a hidden argument,
  or any object in the database that dates from version 2.
- **`pg_dump` omitted an index that the upgrade had made invalid**, although it was unique and enforced. A warning did not help, because `pg_dump` prints
  those only with `--verbose`. `indisvalid` is now true for it under the empty search path that `pg_dump` sets.

Counting a `GRANT` as an explained revision was rejected: default privileges give the same grants without one, so a rename could pass unnoticed.

## Tests

`ddl/upgrade_review_test.go`, `ddl/print_test.go` and `ddl/routine_index_test.go`. Clusters of all four releases were also upgraded, dumped and restored.
