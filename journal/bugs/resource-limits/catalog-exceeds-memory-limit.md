# The catalog exceeded a node's memory

Found by an independent tester (a model).

**Symptom.** 36 functions of 3 MB took a 256 MiB node beyond 448 MiB.

**Cause.** Every node holds the whole catalog, and only single objects had a limit.

**Fix.** A client's schema change gets `54000` if it makes the catalog larger, and larger than the statement memory of its node. Loading, upgrading
and shrinking a larger catalog are not limited.

**Cost.** Each schema change sums the sizes of all objects.

**Test.** `TestCatalogSizeIsLimited` in `sql`.
