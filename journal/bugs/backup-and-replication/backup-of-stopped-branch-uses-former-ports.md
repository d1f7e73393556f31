# A stopped branch could not be backed up after its parent's `spate dev` had restarted

Found by an independent tester (a model).

**Cause.** `spate dev` gives its store new ports at each start, and only another `spate dev` read them from the parent's directory.

**Fix.** `ResolveStore` does, for every command.

**Cost.** None.

**Test.** `datadir.TestBranchFollowsEndpointsOfParent`.
