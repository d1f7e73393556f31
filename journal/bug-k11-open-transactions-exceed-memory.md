# Open transactions had no memory limit in sum

Found by an independent tester (a model).

**Symptom.** 30 open transactions of 20 MB took a 256 MiB node beyond 640 MiB.

**Cause.** Only each participant was compared with a limit.

**Fix.** Participants add their memory, in units of 32 KiB, to a sum per node, whose limit is twice that of one transaction. One that holds more than
three times what is free gets `54000` for its next read or write, so the largest fail first and those below 32 KiB never do.

**Rejected.** Waiting: the holders may wait for their clients, or for a lock of the waiter.

**Cost.** One atomic operation per 32 KiB.

**Test.** `TestOpenTransactionsShareMemory` in `txn`.

**Open.** Parameters have no bound in sum: 200 concurrent ones of 3 MB took a proxy to as much as 2.4 GiB, and a 256 MiB node to 405 MiB. That needs
flow control in bytes at the proxy. 32 concurrent statements of 400,000 tokens took such a node to 322 MiB. Neither has a test.
