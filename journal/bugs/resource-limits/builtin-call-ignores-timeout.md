# One long call of a built-in function ignored statement_timeout

Found by an independent tester (a model).

**Symptom.** `ltrim` of two `bytea` values of 1 MB still ran after 20 s.

**Cause.** Several functions searched one argument once for each part of another, without checking the context.

**Fix.** The trim functions, `jsonb - text[]`, `?|` and `?&` use a set. Array sorts and searches, repeated matches and `crypt` count their steps,
yield and check the context. A date template is limited to 64 KiB.

**Cost.** A call that takes time in proportion to its arguments still runs to its end; the limit on values bounds that.

**Test.** `TestCallsOnTwoLargeArgumentsFinish` and `TestCancellationEndsOneCall` in `sql`.
