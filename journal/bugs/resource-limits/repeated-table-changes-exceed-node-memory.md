# A transaction kept every version of a table that it changed

Found by an independent tester (a model). A migration of 2,000 statements on a table with 1,000 columns, sent as one query, took a node with 256 MiB past 768 MiB.

**Cause.** Each statement appended the whole encoded table to the transaction's changes, which counted toward no limit. The commit sent all of them to every node.

**Fix.** A change replaces the previous one of its object unless a savepoint lies between them. The result is additive only if both were, so it fails the same transactions. The versions that savepoints need count toward the memory of transactions, and the commit sends one for each object.

**Cost.** The migration succeeds at 194 MiB. The catalog's owner holds each version twice if it also coordinates, as a write and as a change, and now counts both. An independent tester (a model) measured that such a transaction's
capacity falls by a fifth, from 522 to 409 column comments on a table of 700 columns with 256 MiB: schema-changes-count-twice-on-catalog-owner. That stays, because the memory is in use.

**Test.** `sim.TestTransactionFreesSupersededDefinition` fails without the fix. `sim.TestTransactionKeepsOneVersionOfTablePerSavepoint` rejects a limit without merging, or merging across savepoints. Also `catalog.TestMergedChangeIsAdditiveOnlyIfAllAre`.
