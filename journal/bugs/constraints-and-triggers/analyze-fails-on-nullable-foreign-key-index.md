# ANALYZE failed on an index in two groups

Found by an independent tester (a model). An indexed nullable foreign key of a serial table gave XX000.

**Cause.** The midpoint between keys of two groups ended inside the group ID, which is no valid bound of a scan.

**Fix.** It is padded to a whole prefix.

**Cost.** None.

**Test.** `TestAnalyzeOfIndexInTwoGroups`.
