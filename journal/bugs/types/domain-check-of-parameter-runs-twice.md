# A volatile domain check ran twice

Found by an independent tester (a model), before any release had it. `INSERT ... VALUES ($1)` drew two values for a domain whose check calls `nextval`. So did a literal argument of a routine.

**Cause.** [The check at Bind](../sessions/domain-parameter-fails-at-execute.md) omitted only the domains whose volatile routines use a table. [The check of a literal operand](literal-operand-skips-domain-check.md) also applied to routines, which check their arguments themselves.

**Fix.** Bind omits every domain whose constraints can call a volatile function. The plan checks such a parameter where it is an operand of a built-in function, as in `lag(price, 1, $1)`. A routine's argument gets no second check. An operand that is also stored [is still checked twice](array-append-checks-parameter-twice.md).

**Cost.** Such a parameter was not checked if no row used it, as in 0.5.0, until [a later fix](second-use-of-parameter-skips-volatile-domain-check.md).

**Test.** `proxy.TestVolatileDomainCheckRunsOnce`.
