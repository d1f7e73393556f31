# COPY TO reports an unknown outcome

Found by reading the code (a model), and reproduced in the simulator.

**Symptom.** With its node paused and no controller, `COPY ... TO STDOUT` ends with 40003, although it wrote nothing.

**Cause.** The proxy does not [forbid writes](bug-k13-select-waits-30-seconds-then-40003.md) for `COPY`, and a node refuses that flag for it.

**Fix.** `COPY table TO` sets the flag and the node accepts it (`proxy.TestCopyOfTableNeedsNoOutcomeOfPausedNode`).

**Open.** `compileCopy` does not record whether the query of a `COPY` writes. Accepting the flag regardless would run
`COPY (INSERT ... RETURNING ...)` twice and skip sequence values (`proxy.TestKnownBugCopyToNeedsOutcomeOfPausedNode`).
