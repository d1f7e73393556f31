# Locks on absent keys spill without bound

Found by CI: `TestLimitsAreEnforcedUnderMemoryCap` locks a billion absent keys in a loop and expects 54000. It ran for 21 minutes, until its node was ended.

**Cause.** [Locks without a write spill](large-update-of-unchanged-rows-exceeds-limit.md), and a routine's statements count as their caller's. Memory stayed bounded,
but storage and time did not.

**Fix.** A transaction spills one such lock for each existing row that it has locked, and four times its limit besides. Further ones stay in memory and reach the limit.
One fixed bound was rejected: it would fail an `UPDATE` that leaves a large table unchanged.

**Cost.** On a node of 128 MiB, a statement that locks over about 520,000 absent keys gets 54000.

**Test.** That test, unchanged.
