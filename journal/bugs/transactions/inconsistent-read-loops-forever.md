# A routine looped forever on reads of two different states

Found by an independent tester (a model). It read a count before a concurrent commit and the rows after it, and deleted until it had reached the count.

**Cause.** A transaction of one request that has written reads the latest versions, and leaves their validation to the commit, which this one never reached.

**Fix.** The reads are validated once that has been pending for a second. At first only the next statement did that. Now every point does at which a statement yields: each 256 rows or loop iterations,
and each second of `pg_sleep`. A timer cannot do it, because a transaction belongs to one goroutine.

**Cost.** One validation for a transaction that runs that long.

**Test.** `sim.TestLoopOverInconsistentReadsEnds`, `sim.TestStatementOnInconsistentReadsEnds`, `sql.TestLongComputationValidatesOverdueReads`.
