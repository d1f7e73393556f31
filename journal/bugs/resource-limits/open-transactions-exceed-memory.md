# Open transactions had no memory limit in sum

Found by an independent tester (a model).

**Symptom.** 30 open transactions of 20 MB took a 256 MiB node beyond 640 MiB.

**Cause.** Only each participant was compared with a limit.

**Fix.** Participants add their memory, in units of 32 KiB, to a sum per node, whose limit is twice that of one transaction. One that holds more than
three times what is free gets `54000` for its next read or write, so the largest fail first and those below 32 KiB never do.

**Rejected.** Waiting: the holders may wait for their clients, or for a lock of the waiter.

**Cost.** One atomic operation per 32 KiB.

**Test.** `TestOpenTransactionsShareMemory` in `txn`.

Parameters and statements have [a bound of their own](large-messages-exceed-memory.md).
