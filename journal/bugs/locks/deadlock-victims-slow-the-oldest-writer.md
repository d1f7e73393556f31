# Deadlock victims that retry at once slow the oldest writer

**Found by** `TestGeneratedSQL`, in one of about 7,000 seeds, without faults or switches: a client got 40001 in 100 attempts within 17 s.

**Cause.** The oldest transaction updates about 30 rows, and for each a GIN index and a summary row. Two younger ones lock those for reading, and then wait for a row that it holds. Each of its writes therefore ends a deadlock,
and the victim takes its read locks again before the next. The oldest never starves, but takes 6 s, and each victim spends an attempt per write.

**Tried.** A random delay of the error after 32 conflicts, in the proxy. The same script ran on 14 schedules.

| Delay | Runs that reach 100 attempts | Most attempts in the others |
|---|---|---|
| None | 8 | 61 to 81 |
| Up to 4 ms per conflict | 0 | 53 to 98 |
| Up to 10 ms per conflict | 1 | 42 to 72 |

That only moves the limit, delays the oldest too, and its cost under load is not measured. It is not on main.

**Fix.** The error of a deadlock names the row for which its victim waited, and the retry state carries that key. From its third conflict, the next attempt first waits for that row without holding a lock. The wait ends after 1 s,
or half of a shorter `lock_timeout` or `statement_timeout`, because the connection's next transaction may be a different one. In a script with 30 such writes, the victim took 31 attempts before, and now at most 10.

**Cost.** That wait.

**Test.** `sim.TestDeadlockVictimDoesNotLoseOncePerWriteOfWinner`.
