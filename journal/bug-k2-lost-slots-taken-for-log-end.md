# 48 consecutive lost slots were taken for the end of the log

A known limit, reproduced by an independent tester (a model). The cluster came up with none of 300 acknowledged rows, although over 300 later slots existed.

**Cause.** See [the single lost slot](bug-one-lost-slot-at-end-of-seal-round.md).

**Fix.** The same listing. The loss of a log's last slots remains undetected: it leaves exactly the objects that a crash before their PUTs leaves.

**Cost.** None beyond that listing.

**Test.** `TestGapOfAnyLengthAndPositionIsReported`.
