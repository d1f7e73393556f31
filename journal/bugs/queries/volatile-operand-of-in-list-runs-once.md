# A volatile operand of IN ran once for a list of columns

Found by the generated sessions that are compared with PostgreSQL 18, whose grammar had avoided the case. `nextval('s') IN (a, b)` drew one value. PostgreSQL defines the list as `OR`, and draws one for each comparison.

**Cause.** The operand was always evaluated once.

**Fix.** A volatile operand is evaluated once for the items without a column, if there are several, and once for each other item. Definitions from before 0.6.0 keep one evaluation.

**Cost.** None.

**Test.** `rewrites.grammar`, and `sql.TestVolatileOperandOfInListRunsForEachColumn`.
