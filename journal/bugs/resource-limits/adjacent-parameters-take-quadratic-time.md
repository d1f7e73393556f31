# Adjacent parameters took quadratic time

Found by an independent tester (a model). `SELECT $1$1$1...` of 128 kB occupied a proxy's thread for 14 s, despite `statement_timeout`.

**Cause.** The tokenizer measured a name at every position before it looked at the first character. A name can contain `$`, so that read the rest of the text for each token of two bytes.

**Fix.** It measures a name only where one starts.

**Test.** `parser.TestAdjacentParametersAreCountedInLinearTime`, which exceeds its timeout without the fix.
