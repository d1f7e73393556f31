# Expressions and views are stored as SQL text

Subject: Catalog and schema

## Problem

Defaults, checks, index expressions and views must keep their meaning across renames, changes of
`search_path`, added columns and upgrades of Spate.

## Options

1. Store the bound tree with OIDs and column numbers, as PostgreSQL does. Renames are free, but the planner's
   internal tree becomes a stored format, and it needs a printer for every node.
2. Store text, and rewrite it when a name changes. The stored format is SQL, which cannot go out of date.

## Decision

Option 2. At definition every name is rewritten to resolve with the fixed path `public`, and the objects that it
names are recorded. A rename resolves the text in the old catalog and prints it with the new names.

Columns in views need name resolution, which only the planner has. So before a column is added, renamed or
dropped, the relation in each affected view is replaced by a subquery that lists the columns as they were.
Whether a view reads a column is found by compiling it without that column.

Keeping only the first N result columns of `SELECT *` was the first idea. It is wrong for joins, where a new column
lands in the middle.

The library's deparser is not trusted: the text is parsed again and compared with the tree. Among all nestings of
44 expression forms it drops needed parentheses in 12, each with `IN` as a left operand. Those get 0A000.

## Costs

- `pg_get_expr` and `pg_get_viewdef` show no implicit casts.
- A view with `NATURAL JOIN` or column aliases counts as reading every column.
- A stored call depends on every overload with a matching argument count. A later overload could take it
  over, so one with similar argument types is refused.
- An enum label inside a literal cannot be told from text, so renaming it is refused if an expression mentions it.
