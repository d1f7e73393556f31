# ADD COLUMN with a default took rows beyond the size limit

Suspected by a reviewer (a model), and reproduced by a developer. Every later update of such a row gave 54000, unless it shortened the row enough.

**Cause.** A constant default is stored once, in the catalog, and no row is read.

**Fix.** An update that does not lengthen its row succeeds. Once the defaults of a table's added columns exceed 64 KiB in all, `ADD COLUMN` reads the rows, and
gives 54000 if one would exceed the limit.

**Rejected.** Reading the rows for every default: `ADD COLUMN` would take minutes on a large table, and block its writers.

**Cost.** Beyond those 64 KiB it does.

**Open.** A row within 64 KiB of the limit can still exceed it by a smaller default. It cannot then be copied, rewritten, given another primary key or restored from a dump. Three designs fell short on paper:

- A higher limit for `COPY` only moves the boundary, because a loaded row can get a further default.
- Not counting values that equal the default fails once the default is dropped, as Django does at once.
- A marker that each writer of such a row stores, and `ADD COLUMN` reads, makes those writers wait for each other, and misses the rows of earlier releases.

**Test.** `sql.TestRowThatAddColumnHasLengthenedCanBeUpdated`, `sql.TestLargeDefaultOfNewColumnMustFitIntoEveryRow` and `sql.TestKnownBugOversizedRowCannotBeCopied`.
