# Two retried imports that fit into a node's memory got 54000

Found by an independent tester (a model), in the fix of [retried imports that exceed the memory](retried-imports-exceed-node-memory.md). On a node with 256 MiB, one of two imports of 160,000 parents failed, and both of 175,000. 0.5.0 commits both of 160,000.

**Cause.** The threshold was the live heap from which no large value is built, 187 MiB. These imports reach 211 to 217 MiB, in a process of 235 to 243 MiB.
And one refusal for each collection does not let the others finish, as that fix claimed: near the limit a collection ends every 150 ms, and the next can still count the locks of the refused transaction.

**Fix.** The memory that Go has mapped and not released must also be within 1/64 of the limit. The last transaction with that many locks is never refused; its own limit bounds it.
Both imports of 175,000 commit (3 of 3). Three of 200,000 peak at 250 to 253 MiB of anonymous memory, and one or two commit (3 runs).

**Failed attempt.** A margin of 1/32 refused one import of 175,000 (2 of 2), since Go's figure is several MiB above the resident memory.

**Rejected.** Refusing no second transaction until a collection has freed the first. The others grow by about 10 MiB in each collection, which is more than the margin.

**Cost.** The peak of three imports of 200,000 rose by about 40 MiB, from 247 to 286 MiB of resident memory, which is above the limit.
The other figures here omit the pages of the executable, with which neither pair of imports fits; [a later fix](retried-imports-exceed-memory-limit-again.md) counts them. Of three or more imports that together reach the limit, more can be refused than necessary.

**Test.** `participant.TestRetryWithManyReferenceLocksIsRefusedOnFullHeap`, `types.TestHeapHasExcessOnlyAtMemoryLimitOfProcess`.
