# Listing a chain of domains took quadratic time

Found by an independent tester (a model): creating 3,000 domains, each based on the previous one, took over 11 s.

**Cause.** `ListDomains` was recursive, and copied its result at each level.

**Fix.** It is a loop.

**Test.** `catalog.TestChainOfDomainsIsListedWithoutCopies`.
