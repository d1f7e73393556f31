# A foreign-key check beyond 16,384 parents takes no lock

Found by a developer (a model), as the remainder of [the missing lock of a check](foreign-key-check-takes-no-row-lock.md). After a transaction has referenced 16,384 parents on a node, the deletion of a further one
does not wait for it, and its commit gets 40001. In PostgreSQL the deletion waits. No orphan is stored.

**Cause.** [These locks](../../decisions/foreign-key-locks.md) cannot spill, so their number is bounded, and further rows are left to validation.

**Open.** Refusing the transaction would fail ordinary bulk loads. Three designs were worked out against the code, and not built:

| Design | Drawback |
|---|---|
| Records in the spill files, as for `FOR UPDATE` | A spill makes every operation of its node take the central mutex and declines moves. A load of children would then slow the node of a hot parent, and each small statement would need a file. |
| A range lock with a filter of keys | It delays a deletion, but `FOR UPDATE` does not meet range locks, and a false match delays other rows |
| A set of key hashes in memory | It only raises the limit |

**Test.** `sim.TestKnownBugCheckOfManyParentsLeavesSomeUnlocked`.
