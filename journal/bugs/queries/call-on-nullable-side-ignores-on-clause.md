# A call on the nullable side of an outer join ran for unmatched rows

Found by an independent tester (a model).

**Symptom.** `orders o LEFT JOIN (payments p CROSS JOIN LATERAL refund(p.order_id)) ON p.order_id = o.id` refunded every payment, unless a unique index gave one row of `orders`.

**Cause.** The [conservative plan](../../decisions/conservative-plan.md) took a side for a call only if it read the other side. Any other side was hashed whole.

**Fix.** Such a side runs for each outer row with the `ON` clause, and its calls are memoized by its own rows (`plan/nested_call.go`). So no call runs more often than before.
A `FULL JOIN` with side effects in that side becomes a left join if the `ON` clause rejects its `NULL`s: with `WHERE o.id = 1`, PostgreSQL 18 made one call where we made six.
Otherwise it runs whole and is memoized, so the calls beside it still follow the `ON` clause.

**Wrong guess.** The first fix called once per pair of rows, and refused `RIGHT JOIN` as rare. `VOLATILE` is the default, so any routine in an `ON` clause before a `RIGHT JOIN` was refused;
`TestGeneratedStatementsMatchPostgres` found that.

**Test.** `TestCallsOnNullableSideFollowTheOnClause`; `TestRewritesPreserveTheRowsOfGeneratedJoins` checks the rows of such joins, but not their calls.
