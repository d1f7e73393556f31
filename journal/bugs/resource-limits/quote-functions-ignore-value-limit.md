# quote_literal built values of any size

Found by an independent tester (a model).

**Symptom.** Ten nested calls on 1 MB of quotes ended a 256 MiB node.

**Cause.** Each function checked its own result, and this one did not.

**Fix.** Arrays and records carry their bytes, element count and depth. The executor checks the result of every function, operator, cast and
constructor against the limits, in `runCall`.

**Cost.** A few nanoseconds per call.

**Test.** `TestEveryResultIsLimited` in `sql`.
