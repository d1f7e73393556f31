# `spate health` never said that storage was full

Found by an independent tester (a model). It blamed the compute nodes, and then the controllers.

**Cause.** It tested storage only with a read.

**Fix.** It also asks the compute nodes about their writes, as `spate status` does. After a restart on a full store, no controller becomes active and
no node starts, so that still blamed the controllers. While none answers, the admin server therefore tries a write of its own.

**Cost.** Three RPCs for each observation, and one PUT while no controller answers.

**Test.** `TestFullStoreIsNamedByHealthAndSealsNoNode`, `TestFullStoreIsNamedByHealthAfterRestart`.
