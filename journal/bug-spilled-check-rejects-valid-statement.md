# A statement that passes in memory gets 23503 once its events spill

Open. Found by an independent tester (a model). `WITH deleted AS (DELETE ... RETURNING ...) INSERT ...` on a self-referencing table with
`ON DELETE CASCADE` and an `AFTER` trigger gives `23503` if its events spill and a new row references one that a cascade of the statement deletes.
PostgreSQL and dab598b accept it. It is a regression of [the spill file](bug-delete-of-referenced-rows-exceeds-memory.md).

**Cause.** Spate numbers all deletions before the insertions, which PostgreSQL interleaves. In memory, `keepOrphans` hides that: it discards each
check whose parent exists before the first trigger. A check in a later segment runs after its parent's deletion and before the cascade to its own row.

**Not fixed,** for lack of time to test a change to the order of foreign-key checks. `keepOrphans` could visit every segment before the first trigger.

**Test.** `sql.TestKnownBugSpilledCheckRejectsValidStatement`.
