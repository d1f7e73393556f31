# `spate health` never said that storage was full

Found by an independent tester (a model). It blamed the compute nodes, and then the controllers.

**Cause.** It tested storage only with a read.

**Fix.** It also asks the compute nodes about their writes, as `spate status` does.

**Cost.** Three RPCs for each observation.

**Test.** `TestFullStoreIsNamedByHealthAndSealsNoNode`.
