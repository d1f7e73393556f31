# Appending to an array ignored the limit on values

Found by an independent tester (a model).

**Symptom.** A PL/pgSQL loop that appended strings of 640 KB took a 256 MiB node beyond 768 MiB.

**Cause.** Each function checked its own result, and those of arrays only the number of elements.

**Fix.** Arrays and records carry their bytes, element count and depth. The executor checks the result of every function, operator, cast and
constructor against the limits, in `runCall`. An assignment to an element is checked too.

**Cost.** Building an array or record reads its elements once more.

**Test.** `TestEveryResultIsLimited` in `sql`.
