# Readers of two keys starved the oldest commit

**Found by** an independent tester (a model), in one of 2,000 seeds of `TestGeneratedSQL` (820180, no faults). It was not reproduced on real processes.

**Symptom.** The oldest transaction waited 6.7 s in `COMMIT`, until the run ended: two younger ones got a deadlock in every retry, one of them 100 times.

**Cause.** A commit needs all its keys without readers at once, but it was queued only for the key at which it waited last.
While it waited for the reader of one key, the retry of the other victim locked its range again.

**Fix.** A writer stays queued for each key at which it has waited, until its operation ends. A reader that blocks any of them is exempt from all,
because its wait would be a deadlock. The seed passes, and `locktable/testdata/ranges.txt` fails without the fix.

**Limit.** At 64 keys the earlier requests are dropped.

**Possibly the same.** `TEST=TestGeneratedSQL scripts/simulate 920179 1 -features counters` fails its progress check, and passes with retry locks on.
`TestGeneratedSequences`, which includes counters, failed once in 64 runs among deadlocks; the name of the failed check was lost.
