# A consumer that resumed after a commit could skip the start of the next transaction

Independent testers (models) suspected it by reading. A developer (a model) reproduced it with a consumer that follows the rule of Debezium's older source: skip all messages up to the one with the last stored position.
It resumed after a small transaction, and skipped 15,428 of the 50,000 inserts of the next. Debezium itself was not run.

**Cause.** A position is a nanosecond, and the changes of a transaction are numbered below its commit. Those of a large one can include the end position of the previous transaction.

**Fix.** If the consumer names the end position of a commit, a change that would have it gets an unused position below those of its transaction. No other position changes, so a consumer that resumes within a transaction still finds its last change.

**Rejected.** Numbering the changes after the previous commit: there may be no room, and the positions would depend on where the stream starts.

**Cost.** A consumer that resumes at exactly that change finds no match, and gets its transaction again.

**Test.** `TestNoChangeHasTheEndPositionAtWhichAConsumerResumes`.
