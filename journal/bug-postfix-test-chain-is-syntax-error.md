# x IS NULL IS TRUE is a syntax error

Open. Found by an independent tester (a model). A postfix test or `IN (...)` that is followed by an operator of the same precedence gives
42601. PostgreSQL accepts it. Parentheses avoid the error.

**Cause.** The parser library applies `%nonassoc` after a complete postfix operator. Bison applies it only to a conflict, which has no such case.

**Not attempted.** The fix belongs in an internal package of the library, whose latest release Spate uses. Inserting parentheses and parsing again needs the start of the operand, which the error
does not give, and would shift the locations by which shared plans find their literals.

**Test.** `TestKnownBugPostfixTestChainIsSyntaxError` in `internal/sql`.
