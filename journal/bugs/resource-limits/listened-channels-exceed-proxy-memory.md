# The channels of `LISTEN` exhausted a proxy

Found by an independent tester (a model). 230 connections with 9,000 channels each took a proxy with 256 MiB past 768 MiB.

**Cause.** Only the count of one connection was bounded.

**Fix.** Channels pass the check of prepared statements, at 400 bytes each: 53200 while the heap is two thirds full. It runs at `LISTEN`, and again at the commit, which allocates most of the memory. `UNLISTEN` always works.

**Cost.** None measured.

**Test.** `proxy.TestProxyWithoutMemoryRefusesManyChannels`. The tester's load now peaks at 242 MiB.
