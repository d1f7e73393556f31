# The second strpos($1, word) of a statement matched case

Found by an independent tester (a model). `SELECT strpos($1, word) ... WHERE strpos($1, word) > 0` missed rows.

**Cause.** The first call inferred the parameter as `text`, and only an untyped first argument selected the overload for `citext`.

**Fix.** The call infers `citext`, as PostgreSQL does, and a parameter of that type selects the overload too.

**Cost.** None.

**Test.** `TestParameterOfCaselessOverloadIsCitext` in `internal/sql`.
