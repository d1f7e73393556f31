# A syntax error in a failed transaction gave 25P02

Suspected by an independent tester (a model), and reproduced in the simulator. PostgreSQL 18 reports the syntax error, `42601`.

**Cause.** Only a node parsed most statements, and those of a failed transaction reach none.

**Fix.** The proxy parses a Query or Parse message before it reports `25P02`. The cost is that parse.

**Test.** `internal/proxy/testdata/failed_transactions.txt`, recorded from PostgreSQL.
