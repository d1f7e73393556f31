# `spate_split` exhausted every process

Found by an independent tester (a model). The owner of an empty table set 30,000 boundaries of 1,000 bytes. Nodes with 128 MiB reached 400 MiB, and the controller 900.

**Cause.** Every process holds all boundaries, but only the count of one statement and the size of one boundary were limited.

**Fix.** The node sends a limit with the request, 1/64 of its memory and at most 8 MiB. The controller compares it with all pinned boundaries, those of intents in progress included, in the same update that adds them. Only growth is refused, so a larger state loads, and a restore sends no limit.

Each boundary counts 100 further bytes. On two nodes, 15,000 short boundaries took each to 64 MiB, 60,000 to 121 MiB, and 3,000 of 1,000 bytes to 78 MiB.

**Cost.** A cluster with 128 MiB nodes takes about 18,000 short boundaries, and one with 512 MiB or more 75,000.

**Test.** `sim.TestSplitBoundariesHaveTotalLimit`.
