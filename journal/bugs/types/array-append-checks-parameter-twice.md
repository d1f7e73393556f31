# Appending a parameter to an array of a volatile domain checks it twice

Found by an independent tester (a model), before any release had it. `UPDATE carts SET codes = array_append(codes, $1)` gives 23514 if the check accepts each value once. A comparison with 0.5.0 showed the same for `coalesce($1, codes)` and `CASE`.

**Cause.** [The operand](domain-check-of-parameter-runs-twice.md) and the writer of the table each check the value. The check before the statement replaces only one of them.

**An attempt that was undone.** A parameter got no check as an operand, and no volatile one as a branch, on the assumption that it had had one before the statement. That is false if [another use changes its type](second-use-removes-volatile-domain-of-parameter.md).
And if the result was not stored, the parameter's check [replaced that of an equal value](check-of-parameter-replaces-check-of-equal-value.md): `INSERT INTO tickets SELECT 21 FROM carts WHERE array_append(codes, $1) IS NOT NULL` was accepted with 21.

**Open.** A repeated check is less harmful than an omitted one.

**Tests.** `proxy.TestKnownBugParameterCheckIsRepeated` shows it. `TestEqualValueBesideParameterIsChecked` fails with the attempt.
