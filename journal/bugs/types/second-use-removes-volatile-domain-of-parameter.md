# A use of a parameter as the base type removed its volatile domain check

Found by an independent tester (a model). `INSERT INTO history SELECT $1, array_append(prices, $1)::text FROM shows` stored `{1,-1}`, although `prices` is an array of a positive domain with a volatile check. 0.5.0 accepts it too; PostgreSQL gives 42P08.

**Cause.** The `int` column replaces the domain as the parameter's type, so nothing is checked before the statement. [An attempt to check an operand only once](array-append-checks-parameter-twice.md) had removed the only other check.

**Fix.** That attempt is undone, and the statement gives 23514.

**Cost.** An operand that is stored is checked twice again.

**Open.** `inferParameter` ignores domains when it compares two uses. A check that is not volatile runs only at Bind, so the statement is still accepted with one, as in 0.5.0. A column of the domain refuses the value. No fix was tried: it would change the inference for every domain.

**Tests.** `proxy.TestOperandParameterIsCheckedAfterUseAsBaseType` and `TestKnownBugUseAsBaseTypeRemovesDomainOfParameter`.
