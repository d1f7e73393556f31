# An upsert with a parameter in its conflict target found no index

Found by an independent tester (a model). `INSERT ... ON CONFLICT (seat) WHERE status = $1` always failed with 42P10 on a unique index
`WHERE status = 'active'`. SQLAlchemy sends this for `index_where` and `constraint=index`, and Drizzle for `targetWhere`. A parameter in a key
expression and a variable of a routine had the same effect.

**Cause.** The arbiters were inferred during compilation, without parameter values.

**Fix.** If the conflict target has a parameter, each execution substitutes its own values and infers its own arbiters before it reads a row. The
cached plan holds only the candidates. Unlike in a generic plan of PostgreSQL, the statement also works after its fifth execution.

**Cost.** One implication proof per candidate in each execution of such a statement. Its 42P10 comes from the execution, and so not from `Parse` or a
plain `EXPLAIN`.

**Test.** `TestConflictTargetUsesParameterValuesOfEachExecution`.
