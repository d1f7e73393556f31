# A valid query with a repeated literal conflicted with every schema change

Found by an independent tester (a model). A writing transaction that had run `SELECT date_trunc('month', t) ... GROUP BY date_trunc('month', t)` got 40001
after an unrelated `CREATE TABLE` or `CREATE DATABASE`. e172df4 did not have this.

**Cause.** A compilation error depends on the whole catalog, and `Runtime.compile` declared that. The template of this query fails to compile, because its two
literals become different parameters. That error was discarded, but its dependency stayed.

**Fix.** Templates, literal rows and plan variants use `compileSpeculatively`, which declares nothing. Their errors never reach the client or a handler: another
compilation of the same statement with the same catalog decides the outcome, and declares its own dependencies.

**Test.** `sim.TestOnlyReportedCompilationErrorDependsOnWholeCatalog`.
