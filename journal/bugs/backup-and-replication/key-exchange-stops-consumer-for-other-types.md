# An exchange of char(n), numeric or float8 keys stopped every consumer

Found by an independent tester (a model), in an unreleased [attempt at such exchanges](exchange-sends-unpublished-delete.md). `citext`, `interval` and arrays had it too. 0.5.0 passed.

**Cause.** The key of an index does not hold the values of those types, so the stream could not replay a temporary key, and sent the cycle as updates that collide.

**Fix.** A cycle is [sent as updates in place](key-exchange-streams-row-that-never-existed.md), which need no temporary key. That entry has the cost.

**Test.** `TestStreamWithoutDeletesHasAnExchangeOfKeysAsUpdatesInPlace`.
