# now() was the time of the first statement

Found by an independent tester (a model).

**Symptom.** It did not include the time between `BEGIN` and that statement.

**Cause.** `BEGIN` contacts no node.

**Fix.** The first request carries the time since `BEGIN`. A duration needs no agreement between the clocks of proxy and node.

**Cost.** One field in that request.

**Test.** `TestTransactionTimeIsThatOfBegin` in `internal/proxy`.
