# A repeated parameter in options kept its first value

Found by an independent tester (a model).

**Symptom.** An override that was appended to `PGOPTIONS` had no effect.

**Cause.** Each option was added to the start-up parameters, which take precedence over options.

**Fix.** Options are collected first, and the start-up parameters then replace them.

**Cost.** None.

**Test.** `TestLastStartupOptionWins` in `internal/proxy`.
