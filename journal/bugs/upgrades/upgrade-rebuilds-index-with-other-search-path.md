# The upgrade rebuilt an index with another function

Found by an independent tester (a model). A lookup missed its row, and a unique index accepted a duplicate.

**Cause.** The upgrade does not know the application's search path. Its own resolved a name in a routine's body to a function of another
schema.

**Fix.** An unqualified function name that exists in several schemas of that path counts as a failure to evaluate: an index keeps its
entries and becomes invalid, and generated values stay.

**Rejected.** Another order, or the owner's setting: a session can set any path.

**Cost.** Such an index must be created again, also if the argument types would have determined the function. Built-in functions and the
names of types and tables are not examined.

**Test.** `TestUpgradeInvalidatesIndexesThatItCannotRebuild` in `internal/sim`.
