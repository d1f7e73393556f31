# Stored definitions

Subject: Catalog and schema

## Problem

Views, defaults, checks, generated columns, indexes, trigger conditions, domains and SQL-standard bodies are stored as text. A
second resolver in package `ddl` guessed what their names meant, without types or scopes. It disagreed with the compiler on
overloads, WITH queries, literals and columns. Testers turned that into dropped columns, wrong rows and privilege escalations.

## Design

- The compiler reports what each node of the syntax tree means (`catalog.Bindings`). A new definition is compiled with its author's
  role and search path, so the privileges on schemas are checked there.
- `ddl.nameWriter` writes those objects' names back. It omits `public` only where nothing can hide the name. The result is compiled
  again, and refused if it means anything else.
- The dependencies are those of the report. Stored text can call only the user-defined functions among them.
- A rename compiles the dependent definitions first, and writes their names afterwards. Printing for `pg_dump` and a change of a
  column's type use the same report.
- Text that is resolved again without its dependencies (a dump, a change of a column's type) casts the arguments of overloaded functions.
- Columns are not stored as dependencies. Dropping one or changing its type compiles the views and bodies that use its table.

Definitions of formats up to 3 list a superset of the functions that they call, so the restriction holds for them too. Their exact
dependencies are computed when a drop or a rename needs them. An old body that names no user-defined object cannot be told from a
quoted one, and is treated as such.

## Rejected

- Storing resolved trees, as PostgreSQL does. The compiler produces closures, so this needs a second representation and a migration.
- Storing a cast on every argument to fix the overload. Tools compare printed definitions, and polymorphic functions have no exact match.
- Extending the guard that refused similar overloads. It would have to predict overload resolution, and had already missed two cases.

## Cost

A schema change compiles each new definition up to three times. Execution is unchanged.
