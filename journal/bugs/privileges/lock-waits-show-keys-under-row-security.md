# Lock waits and errors showed keys that row security hides

Found by an independent tester (a model). `spate_lock_waits` and the detail of 40001 showed the primary keys of a table that the role could not read.

**Cause.** Three places tested `SELECT` alone.

**Fix.** They share `Access.CanReadRows`, which also tests row security.

**Cost.** None.

**Test.** `proxy.TestLockWaitsNameBothSides` and `proxy.TestSerializationFailureHidesKeyUnderRowSecurity`.
