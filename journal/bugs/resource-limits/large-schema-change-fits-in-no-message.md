# A transaction with over 512 MiB of definitions could never commit

Seen once by an independent tester (a model), as a statement without a reply. A developer created 150 routines of 3.7 MB in one transaction, on two nodes with 5 GiB.
Its commit gave 40001 for a lost connection, which no retry could cure.

**Cause.** A commit sends all changed definitions to every node in one message, and a failure to send one looks like an unavailable node.

**Fix.** Beyond 500 MiB the commit gives 54000, whatever the number of nodes.

**Test.** `coordinator.TestCatalogChangesThatFitInNoMessageAreRefused`.
