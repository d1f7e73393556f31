# A sorted locking cursor waits for a row that its conditions reject

Found by an independent tester (a model). 0.5.0 waits too.

**Symptom.** A cursor for `WHERE id IN (1, 2) AND id <> 2 ORDER BY rank FOR UPDATE` waits for the holder of row 2, or gets 55P03 with a `lock_timeout`. PostgreSQL returns row 1.
The same holds for `stock + id > id`, and for the statement without a cursor, but not for `stock >= 1`, which the owner tests.

**Cause.** Since [the fix of a needless conflict](sorted-key-cursor-fails-after-lock-wait.md), the read before the sort has no conditions. Each fetch locks its row, and then tests it.

**Open.** No fix was attempted. That read could keep the conditions on the primary key, which cannot cause the conflict; those on other columns would bring it back.

**Test.** `sim.TestKnownBugSortedCursorWaitsForRowThatItRejects`.
