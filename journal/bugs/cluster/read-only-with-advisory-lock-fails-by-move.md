# A move failed a READ ONLY transaction with an advisory lock

Found by an independent tester (a model). It got `40001` when it read a partition that had moved, although the lock was
elsewhere.

**Cause.** Any lock made the transaction give up its fixed snapshot, because a row lock reads the latest version. Nothing is
read under an advisory lock.

**Fix.** Only row locks count. The participant that holds an advisory lock is never dropped, so the loss of that node still
fails the transaction.

**Cost.** None.

**Test.** `sim.TestReadOnlyTransactionWithAdvisoryLockSurvivesMove`.
