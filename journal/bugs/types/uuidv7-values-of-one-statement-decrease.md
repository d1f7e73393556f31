# uuidv7 values of one statement did not increase

Found by an independent tester (a model).

**Symptom.** Of 20,000 inserted rows, up to 1,609 sorted before their predecessor.

**Cause.** Calls within one step of the clock, 244 ns, differed only in random bits.

**Fix.** A process keeps its latest time, and each call advances that by at least one step, also if the clock goes back.

**Cost.** None. Statements that run on different nodes are ordered by the clocks of those nodes.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`.
