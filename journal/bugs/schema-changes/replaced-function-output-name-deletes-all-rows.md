# A replaced function made a stored DELETE remove all rows

Found by an independent tester (a model). After `RETURNS TABLE (id int)` became `(hold_id int)`, `id IN (SELECT id FROM f())` read the outer table.

**Cause.** No dependent definition was bound again when a routine was replaced.

**Fix.** The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the change with 0A000, and names the definition. That also covers a removed `VARIADIC` and a new default. A result cannot change between a domain and its base type (42P13),
which had left an index stale (replaced-result-domain-leaves-index-stale).

**Cost.** PostgreSQL accepts the change. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
