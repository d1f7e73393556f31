# JDBC's CallableStatement could not call a function with a result

Found by an independent tester (a model). `{? = call add_one(?)}` gave `42883`.

**Cause.** The driver sends each output as a parameter of type `void`, which PostgreSQL removes from the arguments.

**Fix.** So does Spate.

**Test.** `TestCallOmitsVoidParameters` in `internal/sql`.
