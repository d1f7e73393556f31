# Retried imports with a foreign key exceed the memory of a node

Found by an independent tester (a model). Three imports of 200,000 distinct parents each, all in their third attempt, took a node with 256 MiB to 371 to 374 MiB, and one got 54000.
0.5.0 took 339 MiB. While a retry locked only 16,384 parents it was 215 to 222 MiB, but [such a retry could starve](../locks/summarized-reads-starve-retry.md).

**Cause.** The locks of a retry on its parents cannot spill. Each is counted at 200 bytes, but a lock and its entry take well over twice that, so the shares of transactions admitted more than the heap holds.

**Fix.** A transaction with such locks for over an eighth of its limit gets 54000 when it grows while the live heap is above its limit.
The case peaked at 248 MiB instead of 365, and one import committed (one run each). That [refused work that fits, and could refuse all imports](imports-that-fit-get-54000.md), so the condition is now narrower.

**Rejected.** Counting the true size: a single import of that size, which fits, would get 54000. Leaving the further parents to validation: the retry could starve again.

**Cost.** In that run two imports got 54000 instead of one.

**Test.** `participant.TestRetryWithManyReferenceLocksIsRefusedOnFullHeap`.
