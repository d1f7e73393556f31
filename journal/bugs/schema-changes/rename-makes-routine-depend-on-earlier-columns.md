# A rename made a routine depend on columns that it never used

Found by an independent tester (a model). A standard SQL body read `FROM list_jobs() j` and had the name `status` anywhere. After `jobs.status` was renamed, an earlier, unused column could not be retyped (0A000) or dropped (2BP01),
and `DROP COLUMN ... CASCADE` dropped the routine.

**Cause.** 6b33c7fc [kept the former name through an alias list](rename-refused-after-add-column-with-returning-star.md). That list named all earlier columns, and each became a dependency. References were matched by name, so a column of another table triggered it too.

**Fix.** 863695a9 undid the alias list. Matching by resolution would have left the dependencies.

**Cost.** The rename of a column that such a body does read from a function in `FROM` gives 0A000 again. It is a known issue.

**Test.** `ddl/testdata/renamed_assigned_columns.sql` has the tester's case.
