# A dump called a later overload

Found by an independent tester (a model).

**Symptom.** A view and a generated column called `f(numeric)` with an integer. After a restore they called `f(int)`, which had
been created later.

**Cause.** Only the dependencies of stored text fix its overloads, and a dump has none. `ALTER COLUMN TYPE` resolved calls again
in the same way.

**Fix.** Both cast each converted argument of an overloaded function to its declared type, and pass variadic arguments as an
array.

**Rejected.** Casting in every call, which changes printed definitions that tools compare. For that reason a definition printed
with `public` first in the search path is still the stored text.

**Cost.** None.

**Test.** `TestPrintedDefinitionsKeepOverloadsAndArbiters`, also against PostgreSQL, and `ddl/testdata/stored_definitions.sql`.
