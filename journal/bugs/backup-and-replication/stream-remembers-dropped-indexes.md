# A stream remembered every index that had ever existed

Found by a model, by reading. Each `TRUNCATE`, rewrite or temporary table added the IDs of its indexes to a set that a stream kept for its whole life.

**Cause.** The set of indexes whose writes the stream skips was only added to.

**Fix.** It is rebuilt with each version of the catalog.

**Wrong guess.** A unique index that is being built concurrently was thought to enter the set too. The test for that passed without the fix.

**Cost.** None.

**Tests.** `TestStreamForgetsTheIndexesThatItsCatalogLacks`, `TestStreamOrdersUpdatesByAnIndexThatWasBuiltConcurrently`.
