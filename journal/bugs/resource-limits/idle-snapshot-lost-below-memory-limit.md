# An idle transaction lost its snapshot below the memory limit

Suspected by an independent tester (a model), who reported `40001` after about 90 MB of versions on a node of 256 MiB. That figure did not repeat:
with three rows of 4 MB, the snapshot survived 220 MB and was lost at 240 MB, which is still below the promised 268 MB.

**Cause.** The bound was derived from the memory for caches and requests, which is `--memory-limit` less 48 MiB.

**Fix.** `MaxIdleHistoryBytes` is the whole limit.

**Cost.** Up to 48 MiB more storage per node for an idle transaction.

**Test.** `sim.TestIdleTransactionKeepsVersionsUpToWholeMemoryLimit`.
