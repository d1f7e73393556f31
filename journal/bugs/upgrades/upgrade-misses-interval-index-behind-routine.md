# The upgrade did not rebuild an index that formats the interval of a routine or a domain

Found by an independent tester (a model). Sessions of 0.5.0 had filled a unique index on `get_duration(hours)::text` in the ISO style, and after the upgrade it accepted duplicates.

**Cause.** A filter chose the indexes to bind by the word `interval` and the types of their columns.

**Fix.** Every index with an expression or a predicate is bound. `TestUpgradeKeepsBindingOfIndexedQuotedBodies` had relied on its table staying unreviewed while it stored the routines, so it now stores the table last.

**Cost.** The upgrade stores each table with such an index once.

**Test.** `ddl.TestUpgradeRebuildsIndexThatFormatsIntervals`.
