# A volatile condition ran for each joined row

Found by an independent tester (a model). `FROM orders o LEFT JOIN items ... WHERE o.id = 1 AND charge(o.id)` charged an order with three items three times; PostgreSQL charges it once.

**Cause.** Volatile conditions run above the whole join. PostgreSQL runs one in the scan of the table that it reads, so its number of calls depends on its plan.

**Failed attempt.** The condition kept its result while the primary keys of the tables that it read were unchanged. An independent tester (a model) showed that this oversells:
`holds h LEFT JOIN shows s ON ... WHERE reserve(s.id)` returned three holds after one call. Adding the keys of the tables joined earlier repaired that case,
but an inner join would still lose calls in one join order. The change was undone.

**Rejected.** Moving the condition into the scan adds calls for rows that the join then drops. With another join order than PostgreSQL's, that would charge orders that neither server charged before.

**Fix.** [The conservative plan](../../decisions/conservative-plan.md) keeps the result for each row of the relations *written* up to the last one that the condition reads. That does not depend on the join order.

**Test.** `internal/sql/testdata/side_effects.sql`.
