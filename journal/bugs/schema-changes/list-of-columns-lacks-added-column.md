# A writer stored a list of columns that lacked a concurrently added one

Found by an independent tester (a model). One transaction stored a count from `information_schema.columns`. Another added a column and corrected
every stored count. Both committed, in no serial order.

**Cause.** Additive changes exempted every completed statement, also a read of a system table whose result they changed.

**Fix.** A commit of writes checks those results against additive changes too. An unchanged result aborts nothing.

**Rejected.** Applying the rule to every validation gave `40001` to transactions that only read, such as a tool that inspects on one
connection while it migrates on another. A reader sees an additive change from a later statement on, as the manual says.

**Cost.** `GRANT`, `COMMENT`, `ADD COLUMN` and `CREATE INDEX CONCURRENTLY` abort a writer whose read of a system table they change.

**Test.** `sim.TestListOfColumnsSerializesWithAddColumn`, `sim.TestAdditiveChangeAbortsNoWriterWhoseListOfColumnsIsUnchanged`.
