# A cast to a domain in an argument of EXECUTE was checked after the other arguments

Found by an independent tester (a model), before any release had it. `EXECUTE p (5::known, register_code(5))` stored a row, although the `STABLE` check of `known` passes only after the second argument has run. `EXECUTE p ((-1)::positive, nextval('s'))` consumed a sequence value before it failed.

**Cause.** [An attempt to check an argument only once](composite-parameter-domain-check-runs-twice.md) left the check of the cast to the start of the statement, whatever its volatility.

**Fix.** That attempt is undone. Restricting it to volatile checks would have kept the wrong order for those.

**Cost.** A volatile check of such an argument runs twice again.

**Test.** `proxy.TestCastInExecuteArgumentIsCheckedBeforeNextArgument`.
