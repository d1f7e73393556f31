# Semicolons in literals exhaust a proxy's message memory

**Found by** an independent tester (a model), as a regression of the [bound on long texts](long-texts-exceed-proxy-memory.md).
About 20 query strings with 1 MB of semicolon-separated values in a literal waited for a lock, and an unrelated one got 53200 after 30 s.

**Cause.** A proxy reserves memory for each statement of a string before it parses it, and counted every semicolon as a statement.

**Fix.** It counts semicolon tokens. That costs one more pass of the tokenizer over the string.

**Test.** `TestSemicolonsInLiteralsAndCommentsReserveNoStatements`.
