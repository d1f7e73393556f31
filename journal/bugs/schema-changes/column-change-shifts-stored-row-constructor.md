# Dropping and adding a column shifted the fields of stored rows

Found by an independent tester (a model). `ROW(60, 80)::tariffs` in a view, default, check or index gave `price` the value 60. For a composite type it showed as alter-type-shifts-fields-of-routine-default.

**Cause.** A constructor or literal is positional and is parsed again. The guards looked for the column's name, or the type's.

**Fix.** The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the change with 0A000, and names the definition.

Another tester (a model) found that the digest of a cast from a subquery's row lacked the target's columns (added-column-breaks-view-passing-subquery-row). It has them now.

**Cost.** PostgreSQL accepts the change. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
