# Listing a chain of domains took quadratic time

Found by an independent tester (a model): creating 3,000 domains, each based on the previous one, took over 11 s.

**Cause.** `ListDomains` was recursive, and copied its result at each level.

**Fix.** It is a loop.

**Second fix.** That was not what the tester had measured: the creation took as long as before, 168 s for the whole chain on a loaded machine. Each schema change decoded every object that uses a user-defined type again.
An object is now kept if its data and the decoded types that it uses are the same. The cache also decodes against its latest result, committed or not. Before, the two kinds shared no object, so the comparison of
meanings described each object in every statement. On a loaded machine, a chain of 1,000 domains took 12.9 s before, 4.2 s with the first change and 3.2 s with both.

**Cost.** None. A schema change still builds the maps of the catalog again, in time proportional to its objects.

**Test.** `catalog.TestChainOfDomainsIsListedWithoutCopies` and `sql.TestNewDomainDecodesNoOtherObject`.
