# A composite parameter runs the volatile check of a field's domain twice

Found by an independent tester (a model), before any release had it. `SELECT ($1::item).code` gives 23514 if the check of the domain of `code` accepts each value once. So does `EXECUTE p (47::fresh)` of a statement that does not evaluate `$1`.

**Cause.** [The check before the statement](second-use-of-parameter-skips-volatile-domain-check.md) replaces a later check only of the parameter's own domain, and only within the statement. The conversion of the parameter checks its fields again, and the argument of `EXECUTE` has been checked earlier.

**An attempt that was undone.** The binder added no volatile check of fields to an untyped parameter, and removed the outermost checks of an `EXECUTE` argument if they were those of the parameter's type. Omitting every check of fields had failed `domains.sql`, which executes statements without Bind.
The second rule [delayed the checks of all domains](execute-cast-of-ordinary-domain-is-checked-late.md). The first was undone as a precaution: it assumed, like [the rule for operands](array-append-checks-parameter-twice.md), that the parameter keeps the type of this use.

**Open.** A repeated check is less harmful than an omitted one.

**Test.** `proxy.TestKnownBugParameterCheckIsRepeated`.
