# Retried imports took a node above its memory limit again

Found by an independent tester (a model), in the fix for [imports that fit](imports-that-fit-get-54000.md). Four imports of 240,000 parents took a node with 256 MiB to 286 to 301 MiB of resident memory.

**Cause.** That fix compared Go's memory with the whole limit, which also has to cover 40 MiB of the executable's pages. Its measurements were of anonymous memory, which omits them too.

**Fix.** `configureHeap` subtracts the executable once, for the collector's target and for this check. The margin is at least 12 MiB, since the estimate of the executable is 32 MiB.
The excess is that of Go's memory, not of the live heap, so any further growth of the process refuses another import before the next collection ends.

| Limit in MiB, imports x parents | Peak resident MiB before | After | Imports that commit |
|---|---|---|---|
| 256, 4 x 240,000 | 286 to 301 | 251, 252 | 1 |
| 256, 3 x 200,000 | 286 | 248 | 1 |
| 256, 8 x 130,000 | 298 | 256, 263 | 4, 3 |
| 128, 3 x 80,000 | 167 | 125 | 2 |
| 512, 4 x 400,000 | 542 | 505 | 1 |
| 256, 2 x 160,000 | 257 to 259 | 248 | 1 |
| 256, 2 x 150,000 | not measured | 244, 244 | both |
| 256, 3 x 95,000 | not measured | 238 | all |

**Failed attempts.** Subtracting the executable alone left 264 MiB for the first row. With the margin too, it was 258, and 269 for the third: the live heap had to pass its own limit first, and each collection refused only one import.

**Cost.** One of two imports of 160,000 parents gets 54000 again. They do not fit: together they need 257 to 259 MiB, and two of 175,000 need 271. Imports that would peak within a few MiB of the limit can be refused too.

**Open.** Eight imports exceeded the limit by 7 MiB in one of two runs. An independent tester (a model) measured 266 MiB for 16 imports of 70,000 parents, and 274 for 32; 0.5.0 reaches 331 with 16. By reading, each change of the excess refuses one import while the others grow, and a commit is never refused.

**Test.** `types.TestHeapHasExcessOnlyAtMemoryLimitOfProcess`, `participant.TestKnownBugManyRetriesGrowAboveMemoryLimit`.
