# One throttled prefix stops a node's commits

Found by an independent tester (a model), in [the head of the log](bug-log-has-no-head-object.md). While every PUT under the prefix of a head got 503, its node
committed nothing, and was sealed after 10 s. Partly open.

**Cause.** A head has no spare name, and the controller tested only whether it could read the head and write elsewhere.

**Fix of the seal.** The controller also writes an object beside the head of a stalled log, and blames storage if that fails. `TestKnownBugRefusedPrefixOfHeadStallsItsLog` asserts
that the node stays.

**Open.** The log waits for that prefix, as the same test shows, and `spate health` does not name storage. A spare name would let a reverted machine and its other
history each confirm under one name. The fix is a majority of three heads under different prefixes, which needs another model; it has not been tried.
