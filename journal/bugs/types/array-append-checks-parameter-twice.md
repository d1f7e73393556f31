# Appending a parameter to an array of a volatile domain checked it twice

Found by an independent tester (a model), before any release had it. `UPDATE carts SET codes = array_append(codes, $1)` gave 23514 if the check accepts each value once. A comparison with 0.5.0 showed the same for `coalesce($1, codes)` and `CASE`.

**Cause.** [The operand](domain-check-of-parameter-runs-twice.md) and the writer of the table each checked the value. The check before the statement replaces only one of them.

**Fix.** A parameter gets no check as an operand, and no volatile one as a branch, because it has had one before the statement.

**Cost.** If the result is not stored, the parameter's check can [replace that of an equal value](check-of-parameter-replaces-check-of-equal-value.md).

**Test.** `proxy.TestOperandFieldAndExecuteArgumentAreCheckedOnce`.
