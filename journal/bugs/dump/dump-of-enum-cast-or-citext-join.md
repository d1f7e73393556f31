# Two definitions do not survive a dump

Found by an independent tester (a model).

**A generated column or index of an earlier version that casts an enum to text** gave 42P17 at the restore, here and in PostgreSQL, because the
cast is not immutable. The dump now has a `CASE` over the labels. It gives 22P02 for a label that is added later, where a plain `CASE` would
silently give NULL. A query with the cast does not read the restored index. `TestPrintedOldEnumCasts` shows it.
A cast in the other direction, or of a domain or an array, still gives 42P17.

**A view with `JOIN ... USING` on `citext`** compares case-sensitively once PostgreSQL has restored it with an empty search path. `USING` has no syntax
for the schema of its operator, and PostgreSQL's own dump has the same defect. So the printed text
uses `ON`, and qualifies each reference to a column of a join. `TestPrintedCitextJoinsOnPostgres` shows it.

A join with an alias becomes a subquery, an unnamed operand gets an alias, and merged columns of two types get a cast.

It keeps `USING` where a merged column still has no qualified name: another relation with the same name hides its operand, a `*` has
two columns with one name, or the query groups by a primary key inside a join with an alias, which the subquery would hide.

**[Later fix](../../decisions/old-definitions.md).** Casts to an enum and from a domain get a `CASE` too (`TestPrintedOldCastsBetweenEnumAndText`). A view that would keep `USING` is refused, and the dump of an existing one warns.
