# A foreign-key check took no row lock

Found by an independent tester (a model). An insert did not wait for `FOR UPDATE` on the row that it referenced, nor a `DELETE` of that row for the insert. One commit then got 40001; no orphan was stored.
Applications lock a parent to keep children out, and often do not retry.

**Cause.** The check was a validated read of the row's existence. It was often served from a copy on the coordinator, or buffered until the prepare.

**Fix.** It [takes the lock of `FOR KEY SHARE`](../../decisions/foreign-key-locks.md), and a read copy can stand for that lock. A statement that has waited for an insert then sees the child, so a `DELETE` gives 23503 or cascades.
Checks also stop overtaking a deletion that they alone keep waiting.

**Wrong guess.** An earlier look concluded that each insert would need a round trip, and that the hot parent would lose its copies. Neither holds for a transaction of one request.

**Cost.** See the decision.

**Test.** `internal/sim/reference_lock_test.go`; `sim.TestGeneratedReferences`.
