# Widening a column was refused under a routine that only returns the table's rows

Found by an independent tester (a model). It was in a fix that no release has. The routine read another table.

**Cause.** The [comparison](../../decisions/comparing-definitions.md) included the conversions to the result type.

**Fix.** If only the types of those columns change, it compares the values before their conversion. A change of identity no longer starts a comparison.

**Cost.** None.

**Test.** `ddl.TestChangeThatKeepsMeaningIsAccepted`.
