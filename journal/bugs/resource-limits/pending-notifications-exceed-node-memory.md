# The notifications of open transactions exhausted a node

Found by an independent tester (a model). 44 open transactions with 14 MB of payloads each took a node with 256 MiB past 768 MiB.

**Cause.** The limit of 16 MiB applied to one transaction, and counted 32 bytes for an entry that takes about 190.

**Fix.** `kv.Txn.ReserveMemory` counts them with the locks and writes of the node's transactions, at their real size, until the end or a rollback to a savepoint. The commit writes them in batches of 512 KiB.

**Rejected.** Counting them in the local participant: a conflict ends that while the client can keep the transaction open. The statement pool makes callers wait, which deadlocks under locks.

**Cost.** A node with 128 MiB accepts about 100,000 short notifications in a transaction, instead of 400,000.

**Test.** `sim.TestNotificationsCountTowardMemoryOfTransactions`. The tester's load now peaks at 182 MiB.
