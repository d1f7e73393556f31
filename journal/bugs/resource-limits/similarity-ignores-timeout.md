# similarity ignored statement_timeout

Found by an independent tester (a model): with two texts of 3 million characters, it ran for 8 s after its timeout.

**Cause.** It kept each trigram as a string in a map, sorted those three times, and never checked the context or the free memory.

**Fix.** A trigram is one integer in a slice, whose duplicates are removed before it grows. The scan and the sort count their steps. The tokens of GIN indexes are unchanged.

**Test.** `sql.TestCancellationEndsOneCall`.
