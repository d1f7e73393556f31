# The dump of a grouped view with (x).name and column aliases did not restore

Found by an independent tester (a model). `SELECT (x).a FROM t x (p, q) GROUP BY x.p`, where `a` is the primary key, got 42803 in a restore.

**Cause.** The view was [printed with `(COALESCE(x)).a`](dump-changes-old-aliased-row-selection.md) whenever that text compiled. The whole row compiled
only through the primary key, on which the view does not depend, so `pg_dump` added the key after the view.

**Fix.** A definition with `GROUP BY` is printed with the aliases, `x.p AS a`, and with `COALESCE` only if that text does not compile.

**Test.** `ddl.TestPrintedOldGroupedSelections`.
