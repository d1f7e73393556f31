# An array's bytes were not limited

Found by an independent tester (a model).

**Symptom.** A cast of 3,000 strings to `char(1000000)[]` took a 256 MiB node beyond 1 GiB.

**Cause.** As in [the append](array-append-ignores-value-limit.md). The live heap was also checked only for single values of 4 MiB or more.

**Fix.** Arrays and records carry their bytes, element count and depth. The executor checks the result of every function, operator, cast and
constructor against the limits, in `runCall`. A cast of an array stops at the element that exceeds the limit. A statement checks the live heap after
each 4 MiB of results, which bounds its variables and operands in sum.

**Cost.** While the live heap exceeds 75% of a node's memory, a statement that builds many values of 4 KiB or more gets `54000`.

**Test.** `TestEveryResultIsLimited` in `sql`.
