# A handoff continued after its flush had failed

A lead of an independent tester (a model), reproduced in the simulator with a store that refuses a node's files and accepts its slots.

**Cause.** The source ignored the error of the flush that keeps a handoff small. All unflushed rows, up to a sixth of its memory, then went into one record of
the target's log. A slot above the store's size limit ends its node, and the range would pass to the next target. That last step was not reproduced.

**Fix.** The source declines the intents, and keeps the ranges.

**Cost.** Ranges with more than 2 MiB of unflushed rows may not move while the store refuses files.

**Test.** `TestMoveIsDeclinedIfItsFlushFails`.
