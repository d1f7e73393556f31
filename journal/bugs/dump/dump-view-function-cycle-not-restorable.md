# A view that calls a function of its own row type was not restored

Found by an independent tester (a model). `pg_dump` succeeded, and the restore gave 42883 for the view and 42704 for the function.

**Cause.** `pg_dump` breaks such a cycle at the view's rule, and `pg_rewrite` listed one only for a view that depends on an index.

**Fix.** It also lists the rule of a view that calls a user-defined function.

**Cost.** None.

**Test.** `ddl.TestViewThatCallsFunctionHasRuleForDump`.
