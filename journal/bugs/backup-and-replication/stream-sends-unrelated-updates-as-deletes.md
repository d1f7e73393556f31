# Unrelated updates under an expression or a partial unique index were sent as deletes and inserts

Found by an independent tester (a model). Under `UNIQUE (lower(email))`, any two changes of `email` in one transaction reset the columns that only the subscriber had.

**Cause.** The stream cannot evaluate an expression or a predicate, so its hash ignored them, and equal hashes counted as a key that one row had taken from another.

**Fix.** For a table with such an index, the entries of its unique indexes must confirm that, as they already did [without deletes](stream-without-deletes-misorders-unique-updates.md).
The hashes decide alone only while an index is built or dropped, in a rewrite, and beyond 2 million changes.

**Cost.** Such an update makes the stream read the entries that it has written.

**Test.** `TestStreamReplacesOnlyARowThatTakesTheEntryOfAnother`.
