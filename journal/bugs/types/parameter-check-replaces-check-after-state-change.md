# The check of a parameter replaces a later one that would fail

Found by an independent tester (a model), as a regression of [the check before the statement](second-use-of-parameter-skips-volatile-domain-check.md). A domain's volatile check looks its value up in a table.
`INSERT INTO tickets VALUES (1, revoke_code(5)) ON CONFLICT (id) DO UPDATE SET code = $1`, with 5 and no conflict, stores a value that the function has just made invalid. 0.5.0 and PostgreSQL give 23514.

**Cause.** That of [the equal value](check-of-parameter-replaces-check-of-equal-value.md): the early check of the unevaluated `$1` stands for the first later check of 5. The check itself needs no side effect.

**Open.** The change was kept, because the bug that it fixes needs less: only an invalid parameter whose first use is not evaluated. This one needs an unevaluated parameter, an equal value, and a statement that invalidates it.

**Test.** `proxy.TestKnownBugParameterCheckReplacesCheckOfEqualValue` shows the same replacement.
