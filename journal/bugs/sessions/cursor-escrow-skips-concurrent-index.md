# A counter update from a cursor bypassed a concurrently built index

Found by an independent tester (a model). The second `FETCH` of a cursor updated a counter after the build had completed, and
the index kept the old value.

**Cause.** A statement cached which programs it had declared. The session completes all declarations between requests, so the
second fetch wrote without one.

**Fix.** The cache is removed. The transaction already drops repeated declarations, and knows when they expire.

**Cost.** One more call per nested statement.

**Test.** `sim.TestCounterUpdateFromCursorMaintainsConcurrentIndex`.
