# A process with its own endpoint list accepts a copy while the store is unreachable

Found by an independent tester (a model). Open. Processes listed two endpoints, and the second was down. The first became unreachable, the store was copied, and the
copy answered at the second address. It took over 3,000 commits, until the first endpoint returned and every process exited.

**Cause.** The copy has [the last object that was written for the test](bug-unverified-endpoints-never-used.md), like every other object.

**Why it stays.** While the store is unreachable, its exact copy answers every request as another of its servers would. Refusing such endpoints was built first, and stopped
all commits on a healthy store. It did not close the case either, because a process that starts meanwhile has nothing to compare. A recorded list is not affected:
`spate init` tests it while every endpoint answers.

**Test.** `TestKnownBugCopyMadeDuringOutageReplacesDeadEndpoint`.
