# The rows of a table that replaced another were sent as inserts into that

Found by an independent tester (a model). One transaction created `t_new`, filled it from `t`, dropped `t` and renamed `t_new`. A PostgreSQL subscriber then had every row twice, without an error.

**Cause.** A table of the same transaction was always sent with its final definition.

**Fix.** The transaction records the name and the publications with which it first wrote such a table. If the final name was that of another table, all rows are sent with those, so the consumer swaps its tables afterwards, as behind PostgreSQL.

**Rejected.** `TRUNCATE` under the final name: a consumer that swaps afterwards would be left with its empty `t_new`. The earlier definition for every new table: a consumer that has run the whole migration first works since 0.5.0, and would stop.

**Regression.** A later write after `ALTER PUBLICATION ... ADD TABLE` got 0A000, as for an older table (write-after-publishing-renamed-table-is-refused, by an independent tester, a model).
It now replaces the recorded publications (`TestNewTableIsWrittenAfterItIsRenamedAndPublished`).

**Cost.** As in PostgreSQL, such a table's rows are not sent if it joins the publication only after its last write.

**Test.** `TestStreamHasANewTableThatReplacesAnotherUnderItsFirstName`.
