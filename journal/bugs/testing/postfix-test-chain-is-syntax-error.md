# x IS NULL IS TRUE was a syntax error

Found by an independent tester (a model). A postfix test, `IN (...)` or `= ANY (...)` that was followed by an operator of the same precedence gave
42601. PostgreSQL accepts it.

**Cause.** The parser library applies `%nonassoc` after a complete postfix operator. Bison applies it only to a conflict, which has no such case.

**Fix.** After a syntax error, `parseTree` inserts a `COLLATE` clause between such operators, which resets the library's check, and parses again. It removes the
clauses from the tree and restores the locations, as for other placeholders.

**Cost.** Such a text is parsed twice, and any text with a syntax error is scanned once more.

**Test.** `internal/sql/testdata/postfix_chains.sql`.
