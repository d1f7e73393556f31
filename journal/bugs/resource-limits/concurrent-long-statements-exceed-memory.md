# Concurrent long statements took three times a node's memory

Found by an independent tester (a model).

**Symptom.** 64 concurrent statements of 300 KiB took a 256 MiB node to 750 MiB.

**Cause.** Nothing reserved memory for tokens, syntax tree and plan.

**Fix.** Compiling a text of 10 KiB or more first reserves 100 times its size from the pool of working memory. A long text also counts against its
queue's request memory.
That alone left a peak of 434 MiB, because the compiled statements still ran together. A text of 43 KiB or more therefore also holds 24 times its
size in a pool of plans until it ends. A link's statement table keeps only small plans.
A proxy parses one long query string at a time, and keeps no syntax tree while its statements run.

**Cost.** Long statements are compiled and run a few at a time.

**Test.** `TestLargeComputationsWaitForWorkingMemory` in `sql/query`.
