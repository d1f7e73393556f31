# A prepared statement lost the domain of a parameter after a type change

Found by an independent tester (a model).

**Symptom.** After another column was widened, `15` for a domain over `interval minute` was stored as 0.

**Cause.** A prepared statement keeps the parameter types that its client was told, and is compiled with them if the inferred ones differ. Those name base types.

**Fix.** A parameter whose inferred type still has that base type keeps its domain.

**Cost.** None.

**Test.** `TestPreparedStatementKeepsDomainOfParameterAfterTypeChange` in `internal/proxy`.
