# A routine looped forever on reads of two different states

Found by an independent tester (a model). It read a count before a concurrent commit and the rows after it, and deleted until it had reached the count.

**Cause.** A transaction of one request that has written reads the latest versions, and leaves their validation to the commit, which this one never reached.

**Fix.** The next statement validates the reads once that has been pending for a second.

**Cost.** One validation for a transaction that runs that long. A loop that runs no SQL statement is still ended only by a cancellation or `statement_timeout`.

**Test.** `sim.TestLoopOverInconsistentReadsEnds`.
