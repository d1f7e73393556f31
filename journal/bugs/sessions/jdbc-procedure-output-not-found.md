# JDBC could not call a procedure with an OUT parameter

Found by an independent tester (a model). The call gave `42883`.

**Cause.** JDBC declares an output as a parameter of type `void`. Spate omitted it as for a function, but `CALL` needs an
argument for each output.

**Fix.** `CALL` infers the type of such a parameter, as PostgreSQL does.

**Cost.** None.

**Test.** `TestProcedureInfersVoidParameters` in `internal/sql`.
