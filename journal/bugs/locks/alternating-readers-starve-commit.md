# Readers of two keys starved the oldest commit

**Found by** an independent tester (a model), in one of 2,000 seeds of `TestGeneratedSQL` (820180, no faults). It was not reproduced on real processes.

**Symptom.** The oldest transaction waited 6.7 s in `COMMIT`, until the run ended: two younger ones got a deadlock in every retry, one of them 100 times.

**Cause.** A commit needs all its keys without readers at once, but it was queued only for the key at which it waited last.
While it waited for the reader of one key, the retry of the other victim locked its range again.

**Fix.** A writer stays queued for each key at which it has waited, until its operation ends. A reader that blocks any of them is exempt from all,
because its wait would be a deadlock. The seed passes, and `locktable/testdata/ranges.txt` fails without the fix.

**Limit.** At 64 keys the earlier requests are dropped.

## A second cause: the remote prepare

`TestGeneratedSequences` still failed its progress check in seed 1, in about 3 of 100 runs. A trace of all retries showed the oldest transaction losing up to 120 times with "a concurrent transaction is committing".
Nothing was committing. Its prepare on another node, which must not wait, met a lock of a younger transaction that was itself waiting for a row. The prepare overrode only implicit locks, and this one replaced a preempted counter reservation.
The younger one then lost a deadlock, and took the lock again before the next prepare arrived.

Such a prepare of a retry now aborts a younger reader that runs again unnoticed, or that waits. First attempts still refuse, so a passing conflict aborts no bystander. Seed 1 then passed 365 runs.

## A third cause: undone reservations without retry locks

Seed 920179 with `-features counters` committed nothing for 85 s. The two oldest transactions failed validation in every attempt, although nobody committed: each had rolled back a counter reservation in an `EXCEPTION` block,
and the other's write, itself rolled back later, marked its invariant as violated. A retry that locks its reads keeps such reservations, so only the test switch `NoRetryLocks` allowed this.

Under that switch reservations are now always kept (`TestUndoneReservationCausesNoLivelock`). With that change from 100 s on, the same run committed again 0.3 s later, and passed.
