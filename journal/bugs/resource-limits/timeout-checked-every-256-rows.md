# statement_timeout did not end a statement with few, slow rows

Found by an independent tester (a model).

**Symptom.** 100 rows of 0.3 s each ran to their end with a timeout of 1 s.

**Cause.** Only every 256th row checked the context and yielded. Expressions never did.

**Fix.** Every row and every call checks the context. A statement yields after 256 rows or 64 KiB of operands and results. The folding of constants,
which cannot be canceled, stops after 1 s.

**Cost.** A few nanoseconds per call.

**Test.** `TestCancellationEndsOneRow` in `sql`.
