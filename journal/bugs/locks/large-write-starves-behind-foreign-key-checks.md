# A large `UPDATE` never commits beside foreign key checks

Found by an independent tester (a model). An update of 90,000 customers failed in 34 of 34 attempts while other sessions inserted orders
that referred to them.

## Cause

Any read lock within a spill's bounds refused its remote prepare, whatever its columns, key, age or state, and under load there always is
one.

## Fix

Each bound has the columns that its writes change, and a point read is also looked up if the blocks are cached. The prepare treats the
remaining readers like those of the lock table: it follows prepared ones and overrides the implicit locks of younger ones. It writes its
last files first, and younger readers of its writes cannot prepare meanwhile. Readers of other columns neither wait for a prepared spill nor
fail on it.

`TestRemoteSpillFollowsOnlyPreparedReadersOfItsColumns` and `TestYoungerReaderYieldsToPreparingSpill` show it.
