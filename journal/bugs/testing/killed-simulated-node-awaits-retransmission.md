# A killed node of the simulator waited for a retransmission

`TestRandomFaultsReachRareBranches` failed once in CI, with seed 7: "the node's tasks did not end within 5s". The simulator was wrong, not the node.

**Cause.** The failure repeated once in about 1,900 runs, most of them of that seed. A goroutine dump showed one task left: a storage request in the simulator's sleep for a lossy
link, which had drawn 36 s of retransmissions. That sleep did not end with its process.

**Fix.** It ends when the process dies. The request fails as before, without an effect.

**Test.** `sim.TestKillEndsStorageRequestOnDegradedLink`.
