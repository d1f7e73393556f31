# A burst of jsonb reads got a healthy node sealed

Found by an independent tester (a model).

**Symptom.** 128 concurrent reads of a 1 MB document took a 256 MiB node to 450 MiB, and its heartbeats stopped.

**Cause.** Each call parsed the document into about 20 MB without reserving memory or yielding, and the collector took the processors.

**Fix.** A call or comparison with a large JSON argument first reserves 24 times its size from a pool of working memory, and yields afterwards.
Sorting, grouping and binding such a document did the same, and reserve too. So does compiling a large pattern, and encoding a large result row.

**Rejected.** Using the pool of sorts would make a short call wait for a long report.

**Cost.** Such calls wait for each other once they would hold an eighth of the memory.

**Test.** `TestLargeComputationsWaitForWorkingMemory` in `sql/query`.
