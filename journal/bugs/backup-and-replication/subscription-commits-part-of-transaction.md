# A subscription could commit a part of a transaction

Found by reading, by an independent tester (a model), and not shown on real processes.

**Cause.** A part of a large transaction stayed out of a batch of whole ones only because it filled the limit by itself. That limit grows when another subscription of the node ends. The part then joined them,
and was committed with their position, so readers saw it alone, and a restart applied it twice.

**Fix.** A part enters only an empty queue.

**Cost.** None.

**Test.** `subscriber.TestPartOfATransactionJoinsNoWholeOneAfterTheLimitHasGrown`.
