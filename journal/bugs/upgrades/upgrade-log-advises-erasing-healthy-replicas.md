# During the upgrade, storage nodes advised erasing healthy replicas

Found by an independent tester (a model). Nodes logged "start the node whose directory is not of this store with an empty one" about peers that held the data.

**Cause.** The founders of a store record its ID one after another. One that had data and no ID yet was described as foreign.

**Fix.** A store ID lists its founders' directories. For one of those, the message says to keep both directories and to check `--peers`.
The rules for connecting and joining are unchanged, so the fix costs nothing.

**Test.** `TestInitialMemberWithoutStoreIDIsNotReportedAsForeign`.
