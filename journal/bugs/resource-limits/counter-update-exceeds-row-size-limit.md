# A counter update committed a row above the size limit

Found by an independent tester (a model). `SET version = version + 1, note = repeat('n', 400)` succeeded on a row just below 4 MiB. Each later update, copy or rewrite of
that row gave 54000.

**Cause.** Only a put checked the size. A counter update never sees its row.

**Fix.** An update with an assignment [is an ordinary one](../transactions/counter-increment-lost-after-concurrent-assignments.md). An addition can still lengthen a
varint by up to 9 bytes. The owner cannot check that, because other additions are pending and wide fields are in a blob. So the limit counts each integer as one byte, and no
addition changes whether a row meets it.

**Cost.** A row can exceed 4 MiB by 9 bytes for each integer column.

**Test.** `sim.TestCounterUpdateLeavesLargestRowValid`.
