# ADD COLUMN made a view return the new column in place of another

Found by an independent tester (a model). A view with `guest.*` over `jsonb_populate_record(customers, ...)` showed the new column `card` as `seat`. In bodies it showed as add-column-shifts-star-over-builtin-row-function.

**Cause.** The search for uses of a row type knew routines and casts, but not a built-in function that gets its type from an argument.

**Fix.** The stars of a definition with a function in `FROM` are expanded before the column is added. The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the other cases, such as an alias list or a captured name.

**Cost.** PostgreSQL accepts those cases. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName` and `ddl.TestChangeThatKeepsMeaningIsAccepted`.
