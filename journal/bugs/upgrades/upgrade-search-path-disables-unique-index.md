# The upgrade empties a unique index whose function needs a search path

Found by an independent tester (a model). A unique index on a function that called another without its schema became invalid and empty, and a seat was sold twice.

## Cause

The upgrade ran with the path `public`, and took 42883 for the error of a row.

## Fix

The path is the table's schema, `public`, and the other schemas of the table's owner. Other roles' schemas are left out, since their functions would run as that
owner. Row errors are [listed positively](upgrade-deferred-foreign-key-blocks-all-statements.md). If the expression still cannot be evaluated, a check stays
valid, and an index keeps its entries and refuses duplicates, but is marked invalid. Leaving it valid was rejected: a lookup could miss a row whose entry is outdated.

Cost: such an index must be created again before queries use it.

`TestUpgradeKeepsDataUsable` shows it.
