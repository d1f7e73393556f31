# RAISE internal_error was taken for a panic

Found by an independent tester (a model).

**Symptom.** An error from a branch that only a speculation had reached was sent to the client, and no savepoint recovered from a
raised `XX000`.

**Cause.** The node recognized its own failures by SQLSTATE alone, and reports those without `Confirm`.

**Fix.** Errors of `RAISE` are statement errors, whatever their code.

**Cost.** None.

**Test.** `TestErrorOfSpeculationIsRetried` in `internal/proxy`.
