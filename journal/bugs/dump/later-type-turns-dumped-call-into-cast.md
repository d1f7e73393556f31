# PostgreSQL restored a call as a cast to a type of the same name

Found by an independent tester (a model). `slug(title)` with a `varchar` argument gave other values after the restore.

**Cause.** Only the arguments of overloaded functions were cast, and without an exact match PostgreSQL prefers the type.

**Fix.** They are also cast if the function's schema has such a type.

**Cost.** None.

**Test.** `ddl.TestPrintedCallIsNoCastToTypeOfItsName`.
