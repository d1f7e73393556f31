# ADD COLUMN made a view return the new column in place of another

Found by an independent tester (a model). A view with `guest.*` over `jsonb_populate_record(customers, ...)` showed the new column `card` as `seat`. In bodies it showed as add-column-shifts-star-over-builtin-row-function.

**Cause.** The search for uses of a row type knew routines and casts, but not a built-in function that gets its type from an argument.

**Fix.** The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the change with 0A000, and names the definition. A body that names the type has its stars expanded instead.

**Cost.** PostgreSQL accepts the change. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
