# MOVE of a portal from Bind gave 0A000

Found by an independent tester (a model). asyncpg's `Cursor.forward` sends it.

**Cause.** `MOVE` shared the conditions of `FETCH`, which needs a started portal and the text format.

**Fix.** `MOVE` opens the bound portals first, as any later statement does, and ignores the formats, since it returns no row.

**Cost.** None.

**Test.** `internal/proxy/testdata/moved_portals.txt`, recorded from PostgreSQL.
