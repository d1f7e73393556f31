# A stream fell behind a node that wrote large slots to slow storage

Found by an independent tester (a model). 28 connections wrote rows of 265 kB, 18 MB/s in all, at a storage latency of 80 to 160 ms. The lag grew to 11 s within 25 s; it had been about 0.8 s. No row was lost, and the default latency did not show it.

**Cause.** 7193ccaa, which [bounds the read-ahead by bytes](../resource-limits/archive-read-ahead-counts-slots.md), reserved 8 of 32 MiB for each body above 255 KiB. A log was read at four slots for each round trip, 33 per second, while a node writes up to 200.

**Fix.** 19bfea36 estimates the size of a body from the previous ones.

**Cost.** The lag of that case is steady near 2 s. A sudden growth of the slots can exceed the bound once.

**Test.** `wal.TestSmallBodiesAreReadAheadTogether`.
