# Two definitions do not survive a dump

Open; no fix was implemented. Found by an independent tester (a model).

**A generated column or index of an earlier version that casts an enum to text** gives 42P17 at the restore, here and in PostgreSQL, because the
cast is not immutable. Printing a `CASE` over the labels would restore, but silently give NULL for each label that is added later. The error is safer.
Replace the cast with an immutable function first. `TestKnownBugPrintedOldEnumCastIsNotImmutable` shows it.

**A view with `JOIN ... USING` on `citext`** compares case-sensitively once PostgreSQL has restored it with an empty search path. `USING` has no syntax
for the schema of its operator, and PostgreSQL's own dump has the same defect. Printing `ON` needs every reference to a merged column rewritten, which an inner alias can
capture, and that would endanger restores into Spate. `TestKnownBugPrintedCitextJoinIsCaseSensitiveOnPostgres` shows it for both printers.
