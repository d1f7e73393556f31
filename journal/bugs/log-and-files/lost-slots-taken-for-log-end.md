# 48 consecutive lost slots were taken for the end of the log

A known limit, reproduced by an independent tester (a model). The cluster came up with none of 300 acknowledged rows, although over 300 later slots existed.

**Cause.** See [the single lost slot](one-lost-slot-at-end-of-seal-round.md).

**Fix.** The same listing, for logs of format 4 and earlier. Later logs have [a head](log-has-no-head-object.md), which also shows the loss of the last slots.

**Cost.** None beyond that listing.

**Test.** `TestLegacyGapOfAnyLengthAndPositionIsReported`.
