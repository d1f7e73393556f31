# A change of the type of a unique column stopped the subscriber

Found by an independent tester (a model). An update took a value that another row still had.

**Cause.** Old values were hashed in the old type, so they never matched a new one.

**Fix.** They are converted to the new type through their text. Hashing the text itself would separate 1.0 from 1.00.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.
