# Listing a chain of domains took quadratic time

Found by an independent tester (a model): creating 3,000 domains, each based on the previous one, took over 11 s.

**Cause.** `ListDomains` was recursive, and copied its result at each level.

**Fix.** It is a loop.

**Open.** That was not what the tester had measured: the creation takes as long as before, 168 s for the whole chain on a loaded machine. A profile shows that each change of a type
decodes the whole catalog again, at about 30 µs for each object. Reusing the unchanged objects needs their dependencies on types, and was not tried.

**Test.** `catalog.TestChainOfDomainsIsListedWithoutCopies` and `sql.TestKnownBugNewDomainDecodesWholeCatalog`.
