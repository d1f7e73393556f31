# Slots under spare names outlived their collection

Found by an independent tester (a model). 135 of 457 slots remained 100 s after the last write.

**Cause.** Only the sweep, every 40 cycles of one controller term, deleted spare names.

**Fix.** Each cycle lists the spare names and deletes the data below a truncation point, and that of removed nodes. Cycles count from the clock, so short terms reach a sweep too.

**Rejected.** Deleting both names of every slot doubles the writes that count against a rate limit.

**Cost.** One listing in each cycle in which the cluster state has changed. It becomes rarer above 100,000 seals.

**Test.** `TestEveryCycleDeletesTruncatedSlotsUnderBothNames`.
