# `pg_advisory_lock` failed with 57014, and the session had the lock

Found by an independent tester (a model). With a `statement_timeout` of 8 ms that happened in 10 of 10 calls, and other sessions then waited without bound.

**Cause.** The commit of a grant ignores a cancellation and takes a log write. A cancelled statement keeps its completed lock calls, and this one counted as completed.

**Fix.** A call that returns after the cancellation fails, and its grant is released before the reply. If the cancellation arrives while a completed statement is
confirmed, its acquisitions are undone too. Its unlocks, and the calls before a cancellation within the statement, stay as in PostgreSQL.

**Cost.** Such a timeout is reported one log write later.

**Test.** `sim.TestTimedOutAdvisoryLockCallLeavesNoLock` compares the reply with the lock for eight timeouts.
