# A routine looped forever on reads of two different states

Found by an independent tester (a model). It read a count before a concurrent commit and the rows after it, and deleted until it had reached the count.

**Cause.** A transaction of one request that has written reads the latest versions, and leaves their validation to the commit, which this one never reached.

**Fix.** The next statement validates the reads once that has been pending for a second.

**Open.** Nothing validates within one statement, or in a loop that runs no SQL. Only a cancellation or `statement_timeout` ends those (`sim.TestKnownBugOneStatementRunsOnInconsistentReads`).
A timer cannot do it, because a transaction belongs to one goroutine.

**Cost.** One validation for a transaction that runs that long.

**Test.** `sim.TestLoopOverInconsistentReadsEnds`.
