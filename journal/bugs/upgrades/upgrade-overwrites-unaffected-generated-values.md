# The upgrade overwrote generated values that no changed construct affects

Found by an independent tester (a model). With `citext` installed but unused, a stored fee went from 10.00 to 15.00, because its routine had been replaced.

**Cause.** The review matched tokens and column types, and one match recomputed all generated columns of the table.

**Fix.** The review binds each definition, and needs a caseless overload or an interval constant whose unit the domain decides (`ddl/upgrade_results.go`). A quoted body needs both the tokens
and the type. Dynamic SQL is no evidence. Only the marked columns are computed again, and the log names them.

**Cost.** A construct that only dynamic SQL spells keeps its former stored results. Values that 0.5.0 has overwritten can come only from a backup.

**Test.** `ddl.TestUpgradeKeepsGeneratedValuesWithoutChangedConstruct`.
