# Retried imports with a foreign key exceed the memory of a node

Found by an independent tester (a model). Three imports of 200,000 distinct parents each, all in their third attempt, took a node with 256 MiB to 371 to 374 MiB, and one got 54000.
0.5.0 took 339 MiB. While a retry locked only 16,384 parents it was 215 to 222 MiB, but [such a retry could starve](../locks/summarized-reads-starve-retry.md).

**Cause**, not profiled. The locks of a retry on its parents cannot spill, and seem to take more than the 200 bytes and the key at which they are counted.

**Open.** No fix was tried, and the project has no test of it.
