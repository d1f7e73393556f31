# The catalog is a read-one, write-all copy

Subject: Catalog and schema

## Problem

Every statement reads the catalog, so it must be cached on every node. Migration tools send schema and data
changes in one transaction, and expect to roll both back.

## Options

1. Versions with acknowledgements: a change advances when every node has stopped using older versions. It needs
   its own protocol and intermediate states (delete-only, write-only), cannot share a transaction with data
   changes, and waits for the longest open transaction.
2. Treat each node's copy as a row that its transactions read, and let a schema change write all copies, with
   every live node as a participant.

## Decision

Option 2. Atomicity, recovery and freshness come from the ordinary commit protocol. A transaction records the
objects that it used, so a change aborts only transactions on the same objects. The changed objects travel with
the prepare, so no node reloads anything.

Costs: a schema change needs every node to be live or sealed, and new transactions on every node wait while one
is prepared, which is one storage round.

## A wrong first version

Validating the catalog when the coordinator prepares is not enough. A transaction prepared there before an index
build can reach the data's owner after the build has committed, and commit a row that the index lacks. A schema
change therefore first announces itself on every node and waits for the prepared transactions that use its objects.
