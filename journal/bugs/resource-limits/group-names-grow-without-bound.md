# The names of partition groups were never removed

Suspected by an independent tester (a model), and reproduced by a developer.

**Cause.** Each new name or enum type of a first key column added an entry to `Allocations.Groups`. Every schema change writes that object, and it stayed after `DROP TABLE`.

**Fix.** Every 256th name removes those of the groups that no index of any database uses.

**Cost.** A table that is created after such a removal starts in a new group.

**Test.** `ddl.TestNamesOfUnusedGroupsAreRemoved`.
