# pg_publication_tables exhausted a node

Found by an independent tester (a model). With 600 tables and 400 publications it took over 768 MiB.

**Cause.** Each pair had its own array of column names, and nothing bounded the pairs.

**Fix.** The rows of a table share that array, and the node's heap is checked after each publication, which gives 54000.

**Test.** `TestPublicationTablesOfManyPublicationsFitANode`.
