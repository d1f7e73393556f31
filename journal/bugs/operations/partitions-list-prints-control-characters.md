# `spate partitions list` printed the control characters of a table's name

Found by an independent tester (a model). Any role could erase lines of the operator's list and forge a partition, with a temporary table.

**Cause.** The column of names was the only one that was not escaped.

**Fix.** It is written with Go's escapes.

**Cost.** A backslash in a name is doubled; `--json` has the exact names.

**Test.** `TestEscapeUnprintable`.
