# The plans of a link kept old catalog versions in memory

Found by an independent tester (a model). After the migrations of several applications, a node used 1,117 MiB against its limit of 1,024, and spent 55% of its CPU on garbage collection.

**Cause.** The engine's cache drops the plans of other catalog versions, but each of the 1,024 slots of a proxy's link also held its last plan. A migration uses each statement once, so every slot kept another version.

**Fix.** A slot refers to its plan weakly. The engine's cache is then the only owner, and its bound covers both; the separate bound of 128 KiB per linked plan is gone.

**Rejected.** Clearing the slots at a schema change needs a list of the links and a call from the catalog into the session layer. It also leaves up to 128 MiB of evicted plans per link.

**Numbers.** Live heap after 500 and 1,000 `ADD COLUMN` statements on 300 tables, each followed by a prepared `UPDATE`; one run each: 67 and 146 MB before, 25 and 29 MB after. What remains are the 8 versions of `catalog.Cache`.

**The same fault in PL/pgSQL.** Each embedded statement kept the version for which it was last compiled, and each version keeps its routines.
A loop of 500 schema changes on 200 tables took a node with a limit of 256 MiB to 746 MiB. What a call compiles after its version has changed is now held weakly,
and compiled again after a garbage collection. The peak is 221 MiB, and 216 MiB without schema changes; one run each.

**Test.** `sql.TestRunningRoutineRetainsNoOldCatalog`. `TestStatementTableRetainsNoOldCatalog`: 50 versions without the fix, 8 with it.
