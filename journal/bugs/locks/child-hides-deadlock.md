# A waiting child hid the deadlocks of ADD COLUMN

Found by [generated SQL](../../decisions/generated-concurrent-sql.md): 4 of the first 1,600 seeds had a request without a reply, some without any fault or switch.

`ADD COLUMN` waits for the holders of its table in a child transaction, and a probe that reaches the parent continues at that child.
The child was registered for the wrong period, at both ends:

| Case | Cause | Fix | Test in `sim` |
|---|---|---|---|
| Holders on two nodes wait for a row of the migration | The local abort removed the child, while its call to the other node still waited | It stays until its last remote call has ended | `TestAddColumnDeadlocksWithHoldersOnTwoNodes` |
| The commit waits for a reader that waits for a row of the migration | The child stays open to keep the gates closed, so probes ended at an idle transaction | It is removed once the holders are excluded | `TestCommitOfAddColumnIsProbed` |

In both, the migration and every writer of its table waited until a client disconnected.
