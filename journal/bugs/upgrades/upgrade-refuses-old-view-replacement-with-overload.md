# An old view with an overloaded call cannot be replaced after the upgrade

Found by an independent tester (a model). Appending a column to a view of 0.5.0 gave 42P16 for an unchanged column. That column's type depends on the old binding rules, and so does
the overload of a call in the view. It is a regression of 6c8dd7a6.

**Cause.** From reading the code: `keepOldBinding` binds with the old rules but with the dependencies of the current ones, which lack the old overload, and ignores the failure.

**Fix.** It binds with the dependencies of both, and stores those that it has used.

**Cost.** None.

**Test.** `sql.TestOldViewKeepsItsOverloadWhenReplaced`.
