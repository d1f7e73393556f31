# (x).a[1] and (x::t).a ignored column aliases

Found by an independent tester (a model). With `FROM t x (b, a)`, both read the table's column `a`, and not the column with that alias. In PL/pgSQL, `(x).a` gave
42702, or the value of a variable, if `x` was also the label of a block or the name of the routine.

**Cause.** [The earlier fix](expanded-row-ignores-column-aliases.md) covered only a single step after a plain reference, and resolved its result `x.a` like
text, which can name a variable.

**Fix.** `findAliasedSelection` looks at the first of any number of steps, and through casts to the row's own type or `record`, which PostgreSQL discards.
The result is looked up only among columns. Stored text keeps its meaning.

**Test.** The end of `internal/sql/testdata/join_aliases.sql`.
