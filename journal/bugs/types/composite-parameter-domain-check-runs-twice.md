# A composite parameter ran the volatile check of a field's domain twice

Found by an independent tester (a model), before any release had it. `SELECT ($1::item).code` gave 23514 if the check of the domain of `code` accepts each value once. So did `EXECUTE p (47::fresh)` of a statement that does not evaluate `$1`.

**Cause.** [The check before the statement](second-use-of-parameter-skips-volatile-domain-check.md) replaces a later check only of the parameter's own domain, and only within the statement. The conversion of the parameter checked its fields again, and the argument of `EXECUTE` had been checked earlier.

**Fix.** The binder adds no volatile check of fields to an untyped parameter, and removes the outermost checks of an `EXECUTE` argument if they are those of the parameter's type.
Omitting every check of fields failed `domains.sql`, which executes statements without Bind.

**Cost.** With several invalid arguments, `EXECUTE` can report another one first.

**Test.** `proxy.TestOperandFieldAndExecuteArgumentAreCheckedOnce`.
