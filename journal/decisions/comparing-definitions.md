# Comparing definitions across a schema change

Subject: Catalog and schema

## Problem

Definitions are [stored as text](stored-definitions.md). Each schema change guessed from syntax which of them it affects, and three partial guards checked the result:
that adapted bodies compile, that their column references resolve alike, and that a rename keeps the calls. Independent testers (models) found twelve more ways to change
a meaning. One made a stored `DELETE` remove all rows, and one showed a new column through a view.

## Design

Every statement ends with `checkMeaningsKept` (`ddl/meaning.go`). It finds the objects whose names, columns, arguments or labels have changed, and those that have one of them as a type.
It binds each definition that can use one in the catalog before and in the catalog after, and compares digests of the two trees (`bind/meaning.go`). If they differ, or the
definition no longer binds, the statement gets 0A000 with the definition's name. Nothing is stored.

- The digest has OIDs, column IDs and enum values. A slot stands for what it holds, so its number, a projection and the slots that volatile keys get are invisible.
- It follows demand: a column of a subquery counts where something reads it. So `EXISTS (SELECT * ...)` and an unread `RETURNING *` may gain a column.
- All columns of one row, in order, as a value of that relation's type, are one whole row. So `RETURNS SETOF t ... SELECT * FROM t` follows the table, also through `UNION`.
- Views, defaults and argument defaults are leaves: they have comparisons of their own, and may be replaced.
- Merging, inlining and folding are off, since they depend on volatility and on the clock.
- A definition that the statement itself defines, or that did not bind before, is skipped. So is the upgrade.

The rewrites that keep a meaning stay. The first two guards were deleted. `checkMeaning` remains for new text, which has no earlier meaning.

## Options

- **Store trees, as PostgreSQL does.** That refuses nothing, but needs an encoder, a printer and a migration that binds the same text.
- **Compare the trees by reflection.** It would follow every slot number, cached state and planner hint, each of which needs an exception. The two texts are nearly the same,
  so only the parts that names decide can differ.
- **Compare `catalog.Bindings`.** It omits positions: stars, row constructors and the targets of `INSERT`.

## What failed

The first version refused two changes of the existing tests, both of which PostgreSQL accepts:

- The whole row of a join loses a dropped column. Such a row now omits the columns that no longer exist.
- `ADD COLUMN` breaks a routine that returns the table's rows and lists their columns. A migration adds the column and then replaces the routine, so a result that
  no longer matches its type is accepted. Each call fails until then.

An independent tester (a model) found a third, widening-result-table-column-is-refused: the conversions to the result type of such a routine were part of its digest.
If only the types of the result's columns change, the values are now compared before their conversion.

The migrations of the five applications of `scripts/check-applications` pass without a refusal.

## Cost

Two more bindings for each dependent definition of a changed object, and a pass over the catalog. Some changes that PostgreSQL accepts need the definition dropped first.
